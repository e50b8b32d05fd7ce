package dev.throng.gateway.view;

import java.util.Map;
import java.util.TreeMap;

/** Totals since the gateway started. */
final class ViewCounters {
    long frames;
    long frameBytes;
    long unwritableFrames;
    long selections;
    long resumes;
    long resets;
    long streamBytes;
    long streamGaps;
    long leaderChanges;
    long replayedRanges;

    Map<String, Long> toMap() {
        Map<String, Long> counters = new TreeMap<>();
        counters.put("viewFrames", frames);
        counters.put("viewFrameBytes", frameBytes);
        counters.put("viewUnwritableFrames", unwritableFrames);
        counters.put("viewSelections", selections);
        counters.put("viewResumes", resumes);
        counters.put("viewResets", resets);
        counters.put("streamBytes", streamBytes);
        counters.put("streamGaps", streamGaps);
        counters.put("streamLeaderChanges", leaderChanges);
        counters.put("streamReplayedRanges", replayedRanges);
        return counters;
    }
}

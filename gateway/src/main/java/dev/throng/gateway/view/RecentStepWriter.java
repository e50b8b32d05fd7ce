package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.HeadHistory;
import dev.throng.gateway.mirror.RecentEvents;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Writes the deferred first-tier entries that need no retained frame: a first step, and steps with events. */
final class RecentStepWriter {
    private final ViewContext context;
    private final ByteReader reader = new ByteReader(new byte[0]);

    // The found versions, oldest first.
    private final long[] codes = new long[HeadHistory.HEAD_COUNT];
    private final RecentEvents.@Nullable Entry[] events = new RecentEvents.Entry[HeadHistory.HEAD_COUNT];

    RecentStepWriter(ViewContext context) {
        this.context = context;
    }

    /** Writes another entity's entry if it is live, the heads lead to all the versions that the client lacks, and each is a step. */
    boolean tryWriteEntry(FirstTierList list, int index, int maxVersionCount) {
        long[] rows = context.table.getRows();
        long head = EntityRows.getHead(rows, list.getHandle(index));
        int gap = EntityRows.getHeadGap(head, list.getSentVersion(index));
        if (gap == 0 || gap > maxVersionCount || !EntityRows.isLive(head)) {
            return false;
        }
        for (int offset = 0; offset < gap; offset++) {
            if (!tryFindStep(rows, list.entries[index], gap, offset)) {
                return false;
            }
        }
        context.entries.writeVersionCount(gap);
        for (int offset = 0; offset < gap; offset++) {
            RecentEvents.Entry found = events[offset];
            if (found != null) {
                reader.wrap(found.events(), 0, found.events().length);
                VersionWriter.writeEvents(context, reader, false);
            }
            context.entries.writeStep(codes[offset]);
        }
        list.setFlag(index, FirstTierList.PREDICTED, true);
        list.addSentVersions(index, gap);
        return true;
    }

    private boolean tryFindStep(long[] rows, long entry, int gap, int offset) {
        int handle = EntryList.decodeHandle(entry);
        int version = EntryList.decodeVersion(entry) + offset + 1;
        long head = gap == 1
                ? EntityRows.getHead(rows, handle)
                : HeadHistory.getHead(context.table.getHeadHistory(), handle, version);
        if (!EntityRows.isLive(head) || EntityRows.getHeadGap(head, version) != 0) {
            return false;
        }
        if (!EntityRows.hasStep(head)) {
            RecentEvents.Entry found = context.table.recentEvents.findEntry(EntityRows.getEventsNumber(head));
            events[offset] = found;
            codes[offset] = found == null ? 0 : StepCodes.encodeUnpredicted(found.step());
            return found != null;
        }
        events[offset] = null;
        if (offset > 0 || (entry & FirstTierList.PREDICTED) != 0) {
            codes[offset] = EntityRows.getStepCode(head);
            return true;
        }
        long latestStep = EntityRows.getLatestStep(rows, handle);
        codes[offset] = StepCodes.encodeUnpredicted((int) latestStep);
        return EntityRows.isStepTo(latestStep, version);
    }
}

package dev.throng.loadtest.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The outcome of a run. */
public enum Verdict {
    PASS(0),
    /** A promise or the latency goal was missed. */
    FAIL(1),
    /** The bots did not offer the planned load on schedule, and no safety violation was found. */
    VOID(3);

    private final int exitStatus;

    Verdict(int exitStatus) {
        this.exitStatus = exitStatus;
    }

    public int getExitStatus() {
        return exitStatus;
    }

    @JsonValue
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}

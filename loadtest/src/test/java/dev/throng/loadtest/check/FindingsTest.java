package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.Promise;
import org.junit.jupiter.api.Test;

class FindingsTest {
    @Test
    void listsSafetyViolationFirstHoweverManyDeadlinesWereMissed() {
        var findings = new Findings(new TimeSeries());
        findings.reportLoadMissed("the bots fell behind");
        for (char kind = 'a'; kind <= 'z'; kind++) {
            findings.reportTiming(Promise.P6, 0, "missed deadline %s", kind);
        }
        assertThat(findings.getVerdict()).isEqualTo(Verdict.VOID);

        findings.reportSafety(Promise.P6, 1_000_000, "a session ended");

        assertThat(findings.getVerdict()).isEqualTo(Verdict.FAIL);
        assertThat(findings.getMessages()).startsWith("P6 at 1.000 s: a session ended");
    }
}

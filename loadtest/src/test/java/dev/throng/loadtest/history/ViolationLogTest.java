package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.HistoryRecord.Violation;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ViolationLogTest {
    @Test
    void countsEveryViolationUnderItsOwnKindInFewRecords() {
        var records = new ArrayList<Violation>();
        var log = new ViolationLog(records::add);

        for (int index = 0; index < 10_000; index++) {
            log.addViolation(Promise.P3, (index < 9_000 ? "gap at " : "duplicate of ") + index, index * 1_000L);
        }
        log.flush();

        assertThat(records).hasSizeLessThan(220);
        assertThat(records.stream()
                        .collect(Collectors.toMap(
                                record -> ViolationLog.toPattern(record.message()), Violation::count, Long::sum)))
                .isEqualTo(Map.of("gap at #", 9_000L, "duplicate of #", 1_000L));
    }
}

package dev.throng.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpdatedRowsTest {
    private static final Object EVEN_ID = new Object();

    private final UpdatedRows batch = new UpdatedRows();

    UpdatedRowsTest() {
        for (long entityId = 1; entityId <= 70; entityId++) {
            batch.rows.createEntity(entityId).attach(entityId % 2 == 0 ? EVEN_ID : null);
        }
        batch.selectRows(3, 0b1011 | (1L << 63));
    }

    @Test
    void skipsAnAttachmentForOneIteration() {
        batch.skipEntitiesWith(EVEN_ID);
        assertThat(listIds()).containsExactly(5L, 7L, 67L);
        assertThat(listIds()).containsExactly(4L, 5L, 7L, 67L);
    }

    @Test
    void keepsOnlyTheCurrentEntityReadableAfterDiscarding() {
        batch.moveToNext();
        batch.discardUpdates();
        assertThat(batch.id()).isEqualTo(4);
        assertThat(listIds()).isEmpty();
        assertThat(listIds()).isEmpty();
    }

    private List<Long> listIds() {
        List<Long> entityIds = new ArrayList<>();
        while (batch.moveToNext()) {
            entityIds.add(batch.id());
        }
        return entityIds;
    }
}

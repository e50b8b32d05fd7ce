package dev.throng.loadtest.history;

import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entities that a client library holds, with the methods of {@link ThrongClient}. */
public interface ClientView {
    static ClientView of(ThrongClient client) {
        return new ClientView() {
            @Override
            public @Nullable EntityView findEntity(long entityId) {
                return client.findEntity(entityId);
            }

            @Override
            public void forEachEntity(Consumer<EntityView> visitor) {
                client.forEachEntity(visitor);
            }
        };
    }

    @Nullable
    EntityView findEntity(long entityId);

    void forEachEntity(Consumer<EntityView> visitor);
}

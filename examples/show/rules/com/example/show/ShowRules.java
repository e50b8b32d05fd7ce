package com.example.show;

import dev.throng.rules.GameRules;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** A stall that sells its stock to ticket holders. A shirt costs one starter item, which the stall destroys. Its state is its label. */
public final class ShowRules implements GameRules {
    /** Starter items have smaller identifiers than granted ones. */
    private static final long MIN_GRANTED_ITEM_ID = 1L << 44;

    @Override
    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        return Optional.empty();
    }

    @Override
    public Optional<Outcome> useObject(SharedObject stall, Use use) {
        boolean paid = use.itemId() != 0 && use.itemId() < MIN_GRANTED_ITEM_ID;
        if (!paid || !use.roles().contains("ticket") || stall.itemIds().isEmpty()) {
            return Optional.empty();
        }
        int remainingCount = stall.itemIds().size() - 1;
        String label = remainingCount == 0 ? "Sold out" : "Shirts: " + remainingCount + " left";
        return Optional.of(new Outcome(
                label.getBytes(StandardCharsets.UTF_8),
                new Transfer(stall.itemIds().getFirst(), use.avatarId()),
                new Transfer(use.itemId(), 0)));
    }
}

package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.rules.GameRules;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.shard.StateHash;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object with items and a state, which the game rules decide. Everything that changes those passes through one queue. A leader can
 * therefore evaluate a whole queue ahead of its commits, and no outcome is outdated when it applies.
 */
public final class SharedObject extends Entity {
    /** Each call of the rules gets a copy of the items. */
    public static final int MAX_ITEM_COUNT = 4_096;

    /** {@code replyHint} is the region that sent {@code message}, or 0. */
    public record Queued(EntityMessage.ForObject message, int replyHint) {
        /** Returns the call of the rules on {@code object}, or null for a message that needs none. */
        public RulesCall.@Nullable CallObject createCall(GameRules.SharedObject object) {
            return switch (message) {
                case EntityMessage.UseObject(GameRules.Use use, int _) ->
                    new RulesCall.CallObject(object, List.of(use));
                case EntityMessage.TimerExpired _ -> new RulesCall.CallObject(object, List.of());
                case EntityMessage.GrantOffer _, EntityMessage.ObjectCall _ -> null;
            };
        }

        /** Returns the state of the avatar that uses the object, if one does. */
        public Optional<VersionedState> findAvatarState() {
            return message instanceof EntityMessage.UseObject(GameRules.Use use, int stateVersion)
                    ? Optional.of(new VersionedState(use.state(), stateVersion))
                    : Optional.empty();
        }

        public boolean needsRules() {
            return message instanceof EntityMessage.UseObject || message instanceof EntityMessage.TimerExpired;
        }
    }

    private record Details(
            long definitionHash,
            byte[] state,
            int stateVersion,
            List<Long> itemIds,
            long timerDeadlineMs,
            long dequeuedCount,
            List<Queued> queue,
            List<Long> refusedRemovalIds) {}

    private static final int MAX_REFUSED_REMOVAL_COUNT = 64;

    private static final RecordCodec<Details> CODEC = RecordCodec.of(Details.class);
    private static final RecordCodec<ObjectCommand.Definition> DEFINITION_CODEC =
            RecordCodec.of(ObjectCommand.Definition.class);

    final ArrayDeque<Queued> queue = new ArrayDeque<>();

    /** Immutable, since calls on other threads share it. */
    List<Long> itemIds = List.of();

    /** On the clock of the owning region, or 0 for no timer. In a channel that clock reads 0. */
    long timerDeadlineMs;

    long dequeuedCount;
    int stateVersion;
    private long definitionHash;
    private byte[] state = new byte[0];

    /** The call identifiers of the latest refused removals, newest first. A delayed copy of one must not take effect. */
    private List<Long> refusedRemovalIds = List.of();

    SharedObject(long id) {
        super(id);
    }

    public static SharedObject create(long id, ObjectCommand.Definition definition, int stateVersion) {
        var object = new SharedObject(id);
        object.moveTo(definition.position());
        object.state = definition.state();
        object.stateVersion = stateVersion;
        object.timerDeadlineMs = definition.timerMs();
        object.definitionHash = hashDefinition(definition);
        return object;
    }

    @Override
    public long itemId() {
        return 0;
    }

    @Override
    public byte[] customState() {
        return state;
    }

    /** Returns the number of the queue's first message, which counts from 0 over the object's life. */
    public long getDequeuedCount() {
        return dequeuedCount;
    }

    public Collection<Queued> getQueue() {
        return Collections.unmodifiableCollection(queue);
    }

    public int getStateVersion() {
        return stateVersion;
    }

    public GameRules.SharedObject getRulesView() {
        return new GameRules.SharedObject(id, x(), y(), z(), itemIds, state);
    }

    boolean hasDefinition(ObjectCommand.Definition definition) {
        return definitionHash == hashDefinition(definition);
    }

    boolean hasRefusedRemoval(long callId) {
        return refusedRemovalIds.contains(callId);
    }

    void recordRefusedRemoval(long callId) {
        refusedRemovalIds = Stream.concat(Stream.of(callId), refusedRemovalIds.stream())
                .distinct()
                .limit(MAX_REFUSED_REMOVAL_COUNT)
                .toList();
    }

    /** A version reports only its last state, since one entry can apply hundreds of uses. */
    void setState(byte[] newState) {
        if (!Arrays.equals(state, newState)) {
            state = newState;
            if (!events().isEmpty()) {
                events().clear();
            }
            emit(new EntityEvent.CustomStateChanged(newState));
        }
    }

    @Override
    void writeDetails(ByteWriter writer) {
        CODEC.write(
                writer,
                new Details(
                        definitionHash,
                        state,
                        stateVersion,
                        itemIds,
                        timerDeadlineMs,
                        dequeuedCount,
                        List.copyOf(queue),
                        refusedRemovalIds));
    }

    @Override
    void readDetails(ByteReader reader) {
        Details details = CODEC.read(reader);
        definitionHash = details.definitionHash;
        state = details.state;
        stateVersion = details.stateVersion;
        itemIds = details.itemIds;
        timerDeadlineMs = details.timerDeadlineMs;
        dequeuedCount = details.dequeuedCount;
        queue.addAll(details.queue);
        refusedRemovalIds = details.refusedRemovalIds;
    }

    private static long hashDefinition(ObjectCommand.Definition definition) {
        return new StateHash().hashEncoding(writer -> DEFINITION_CODEC.write(writer, definition));
    }
}

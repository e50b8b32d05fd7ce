package dev.throng.world.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.FrameReference;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.BlobStore;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.home.HomeTables;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Outbox;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Conversion goes by name, so a renamed record or component would lose its values silently. These tests name it. */
class ConversionsTest {
    /** The records that {@link Conversions} drops or replaces. */
    private static final Set<Class<?>> REPLACED_TYPES = Set.of(
            LegacyChannelMessage.Format2Assign.class,
            LegacyChannelMessage.Format2Recall.class,
            LegacyChannelMessage.Format2Return.class,
            LegacyEntityMessage.GroupChatted.class,
            LegacyEntityMessage.Format2Offer.class,
            LegacyEntityMessage.Format3Invite.class,
            LegacyEntityMessage.ItemGrant.class,
            LegacyGroupMessage.Leave.class);

    private static final ClusterDefinition CLUSTER = TestShards.CLUSTER;

    record Stored(long id, List<Long> itemIds, boolean removed) {}

    record Extended(int addedCount, List<Long> itemIds, Roster addedRoster, List<String> addedNames, long id) {}

    @Test
    void everyComponentOfMessageHasCounterpart() {
        assertCounterpart(LegacyChannelMessage.class, ChannelMessage.class);
        assertCounterpart(LegacyOutbox.Routing.class, Outbox.Routing.class);
    }

    @Test
    void everyComponentOfTableRowHasCounterpart() {
        int homeId = CLUSTER.getHomeShardId(0);
        HomeTables stored = new LegacyHome(
                        CLUSTER,
                        new LegacyOutbox(homeId, CLUSTER),
                        new LegacyRules(_ -> GameRules.NONE),
                        BlobStore.HEAP)
                .getTables();
        HomeTables current = TestShards.createHome(new Outbox(homeId, CLUSTER)).getTables();

        // The first table has the avatars, which have a layout of their own.
        for (int index = 1; index < stored.partitioned().size(); index++) {
            assertCounterpart(
                    stored.partitioned().get(index).getValueType(),
                    current.partitioned().get(index).getValueType());
        }
        assertCounterpart(
                stored.changedRows().getValueType(), current.changedRows().getValueType());
    }

    @Test
    void addedComponentsGetEmptyValues() {
        var converter = new RecordConverter(UnaryOperator.identity(), _ -> false);

        assertThat(converter.convertRecord(new Stored(7, List.of(8L), true), Extended.class))
                .isEqualTo(new Extended(0, List.of(8L), Roster.NONE, List.of(), 7));
    }

    @Test
    void obsoleteMessageKeepsItsSequenceNumber() {
        int regionId = TestShards.REGION_ID;
        var stored = new LegacyOutbox(regionId, CLUSTER);
        var notice = new LegacyChatNotice(1, 1, 1, new FrameReference(regionId, 1), LegacyChatNotice.Status.NEW);
        stored.sendToEntity(2, regionId, new LegacyEntityMessage.GroupChatted(notice));
        stored.sendToEntity(2, regionId, new LegacyEntityMessage.ItemGrant(9));
        var outbox = new Outbox(regionId, CLUSTER);

        new Conversions().convertOutbox(stored, outbox);

        Channels channels = outbox.getChannels();
        assertThat(channels.listUnacknowledgedMessages(new Channels.Acknowledgement(regionId, 1)))
                .isEmpty();
        assertThat(channels.listUnacknowledgedMessages(new Channels.Acknowledgement(regionId, 2)))
                .map(ChannelMessage.CODEC::decode)
                .containsExactly(new ChannelMessage.ToEntity(2, 0, regionId, new EntityMessage.ItemReturn(9)));
    }

    private static void assertCounterpart(Type stored, Type current) {
        if (stored instanceof ParameterizedType list && current instanceof ParameterizedType currentList) {
            assertCounterpart(list.getActualTypeArguments()[0], currentList.getActualTypeArguments()[0]);
        } else if (stored instanceof Class<?> type && type.isSealed()) {
            RecordConverter.streamRecordTypes(type)
                    .filter(record -> !REPLACED_TYPES.contains(record))
                    .forEach(record -> assertCounterpart(
                            record,
                            findByName(
                                    RecordConverter.streamRecordTypes((Class<?>) current),
                                    Class::getSimpleName,
                                    record.getSimpleName(),
                                    current)));
        } else if (stored instanceof Class<?> type && type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
                RecordComponent counterpart = findByName(
                        Stream.of(((Class<?>) current).getRecordComponents()),
                        RecordComponent::getName,
                        component.getName(),
                        current);
                assertCounterpart(component.getGenericType(), counterpart.getGenericType());
            }
        } else {
            assertThat(current).isEqualTo(stored);
        }
    }

    private static <T> T findByName(Stream<T> candidates, Function<T, String> nameGetter, String name, Type owner) {
        return candidates
                .filter(candidate -> nameGetter.apply(candidate).equals(name))
                .findFirst()
                .orElseThrow(() -> new AssertionError(
                        "type=%s lacks the stored name=%s; convert it in Conversions, and exempt it here"
                                .formatted(owner.getTypeName(), name)));
    }
}

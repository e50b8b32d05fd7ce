package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parties whose members arrive at different times, in a cluster that has too little room for all of them. */
class PartyAdmissionTest {
    private static final int NODE_COUNT = 5;
    private static final int NODE_CAPACITY = 50;
    private static final int PARTY_SIZE = 5;
    private static final int PARTY_COUNT = 60;

    /** How a party gets offline members around a host that is online. */
    enum Growth {
        HOST_FORMS_PARTY,
        FRIENDS_EXTEND_LIST,
        HOST_REJOINS_OFFLINE_PARTY
    }

    private final EventLoop loop = new EventLoop();
    private final Map<List<Long>, Roster> rostersByVersion = new HashMap<>();
    private final List<Player> strangers = new ArrayList<>();
    private OptionalLong worldGroupId = OptionalLong.empty();
    private SimulatedCluster cluster;
    private long seed = 1;

    private final class Player implements ClientListener {
        final long avatarId;
        final long partyId;
        final ThrongClient client;
        CloseReason closeReason;
        ActionStatus lastStatus;
        boolean joinsWhileOnline;
        boolean answerOverdue;

        Player(long avatarId, Roster party, Position spawn) {
            this(avatarId, party, spawn, cluster.listClientAddresses());
        }

        Player(long avatarId, Roster party, Position spawn, List<String> addresses) {
            this.avatarId = avatarId;
            this.partyId = party.groupId();
            String token = cluster.getTokens().issueToken(new Identity(avatarId, false, party));
            client = cluster.getClientNetwork().login(new LoginOptions(addresses, () -> token, spawn), this);
            loop.scheduleAfter(TimeUnit.SECONDS.toNanos(5), () -> answerOverdue = closeReason == null && !isOnline());
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            Roster roster = state.roster();
            // An online avatar joins its new party after the login's answer.
            assertThat(roster.groupId()).isIn(partyId, joinsWhileOnline ? 0L : partyId, worldGroupId.orElse(partyId));
            assertThat(rostersByVersion.computeIfAbsent(List.of(roster.groupId(), roster.version()), _ -> roster))
                    .isEqualTo(roster);
            loop.schedulePeriodically(TimeUnit.SECONDS.toNanos(10), () -> sendAction(null));
        }

        @Override
        public void onActionResult(long sequence, ActionStatus status) {
            lastStatus = status;
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            closeReason = reason;
        }

        void sendAction(Action action) {
            if (closeReason == null) {
                client.sendInput(new Input(0, 0, 0, 0, action));
            }
        }

        boolean isOnline() {
            return closeReason == null && client.getState() != null;
        }

        @Override
        public String toString() {
            return "avatarId=%d online=%b closeReason=%s".formatted(avatarId, isOnline(), closeReason);
        }

        int getOwnerNodeId() {
            return client.findEntity(avatarId).ownerNodeId();
        }
    }

    @ParameterizedTest
    @CsvSource({"70, 3, 0", "70, 62, 0", "70, 180, 0", "0, 5, 0", "70, 5, 2", "70, 62, 2"})
    void admitsPartiesWholeAndWithinCapacity(int partyIntervalMs, int delaySeconds, int failureCount) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<List<Player>> parties = logInFirstMembers(partyIntervalMs);
        runForMs(5_000);
        cluster.getNodes().subList(0, failureCount).forEach(node -> node.stop(false));
        runForMs(delaySeconds * 1_000);
        logInOtherMembers(parties);

        assertPartiesAreWhole(parties);
        // The regions' own counts lack the avatars that are in a handoff.
        assertThat(parties.stream().flatMap(List::stream).filter(Player::isOnline))
                .hasSize(NODE_COUNT * NODE_CAPACITY * 90 / 100);
        assertThat(listAvatarCounts().stream().mapToInt(Integer::intValue).sum())
                .isLessThanOrEqualTo(NODE_COUNT * NODE_CAPACITY * 90 / 100);
        if (failureCount == 0) {
            assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);
        }
    }

    @Test
    void absentMembersCountAgainstSessionLimit() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 100).withGateways(0, 32));
        List<List<Player>> parties = logInFirstMembers(70);
        runForMs(5_000);
        logInOtherMembers(parties);

        assertPartiesAreWhole(parties);
        assertThat(parties.stream().flatMap(List::stream).filter(Player::isOnline))
                .hasSize(NODE_COUNT * 32 * 3 / 4);
    }

    @Test
    void capacityOfAbsentMembersIsFreeOnceTheirPartyHasLeft() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<List<Player>> parties = logInFirstMembers(70);
        runForMs(5_000);
        assertThat(parties.getLast().getFirst().closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);

        parties.subList(0, 10).forEach(party -> party.getFirst().sendAction(new Action.Logout()));
        runForMs(1_000);
        Player retry = logInMember(PARTY_COUNT - 1, 0);
        runForMs(1_000);

        assertThat(retry.isOnline()).isTrue();
    }

    @Test
    void stragglerTeleportsIntoFullClusterWhileItsSessionResumes() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        var party = new Roster(7, 0, List.of(1_001L, 1_002L));
        var venue = new Position(1_000_000, 1_000_000, 0);
        var member = new Player(1_001, party, venue);
        runForMs(3_500);
        var straggler = new Player(1_002, party, new Position(5_000_000, 5_000_000, 0));
        for (int id = 1; id <= 260; id++) {
            new Player(id, Roster.NONE, new Position(3_000_000 + id % 15 * 30_000, 2_000_000 + id / 15 * 30_000, 0));
            runForMs(id < 200 ? 50 : 300);
        }
        runForMs(6_000);
        assertThat(straggler.getOwnerNodeId()).isNotEqualTo(member.getOwnerNodeId());

        straggler.client.reconnect(100);
        straggler.sendAction(new Action.Teleport(venue, false));
        runForMs(5_000);

        assertThat(straggler.lastStatus).isEqualTo(ActionStatus.OK);
    }

    @ParameterizedTest
    @CsvSource({"50, 0", "48, 150", "50, 159", "40, 165", "35, 170", "25, 180", "13, 196"})
    void admitsPartyThatNearlyFillsNodeAndGivesItOneOwner(int partySize, int strangerCount) {
        startCluster(ClusterProfile.createDataCentre(6, NODE_CAPACITY));
        for (int id = 1; id <= strangerCount; id++) {
            new Player(id, Roster.NONE, new Position(1_000_000 + id % 15 * 1_000, 1_000_000 + id / 15 * 1_000, 0));
            runForMs(50);
        }
        runForMs(5_000);
        var party = new Roster(
                7, 0, LongStream.range(1_000, 1_000 + partySize).boxed().toList());
        List<Player> members = party.memberIds().stream()
                .map(id -> new Player(id, party, new Position(1_004_000 + id.intValue(), 1_004_500, 0)))
                .toList();
        runForMs(5_000);
        assertThat(members).allMatch(Player::isOnline);
        runForMs(2_000);

        assertThat(members.stream().map(Player::getOwnerNodeId).distinct()).hasSize(1);
        assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loginTakesNeitherSpawnNorRefusalOfAbandonedPendingLogin(boolean abandonedWithOversizedParty) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        var crowd = new Position(1_000_000, 1_000_000, 0);
        LongStream.rangeClosed(101, 138).forEach(id -> new Player(id, Roster.NONE, crowd));
        runForMs(6_000);
        var party = new Roster(7, 0, LongStream.rangeClosed(1, 50).boxed().toList());
        var abandoned = new Player(1, abandonedWithOversizedParty ? party : Roster.NONE, crowd);
        runForMs(600);
        assertThat(abandoned.isOnline()).isFalse();
        abandoned.client.close();
        runForMs(300);

        var emptyGround = new Position(5_000_000, 5_000_000, 0);
        var player = new Player(1, Roster.NONE, emptyGround);
        runForMs(5_000);

        assertThat(player.isOnline()).isTrue();
        assertThat(player.client.getState().position()).isEqualTo(emptyGround);
    }

    @ParameterizedTest
    @EnumSource(Growth.class)
    void fullClusterAdmitsOrRefusesFriendsOfOnlineHostTogether(Growth growth) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<Roster> parties = IntStream.rangeClosed(1, 8)
                .mapToObj(partyId -> createParty(partyId, 10))
                .toList();
        List<Player> hosts =
                parties.stream().map(party -> logInHost(party, growth)).toList();
        // There is room for the friends of two hosts.
        logInStrangers(225 - 8 - 2 * 9 - 4);

        List<List<Player>> friendsByParty = new ArrayList<>();
        for (Roster party : parties) {
            if (growth != Growth.FRIENDS_EXTEND_LIST) {
                logInOnlineHost(party);
            }
            friendsByParty.add(logInFriends(party));
            runForMs(1_000);
        }
        runForMs(8_000);

        assertPartiesAreWhole(friendsByParty);
        assertThat(friendsByParty)
                .filteredOn(friends -> friends.getFirst().isOnline())
                .hasSize(2);
        assertThat(hosts).noneMatch(host -> host.closeReason == ClientListener.CloseReason.REFUSED);
        assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);

        friendsByParty.getFirst().forEach(friend -> friend.sendAction(new Action.Logout()));
        strangers.subList(0, 9).forEach(stranger -> stranger.sendAction(new Action.Logout()));
        runForMs(3_000);
        List<Player> retries = logInFriends(parties.getLast());
        runForMs(5_000);
        assertThat(retries).allMatch(Player::isOnline);
    }

    @ParameterizedTest
    @EnumSource(names = {"HOST_FORMS_PARTY", "HOST_REJOINS_OFFLINE_PARTY"})
    void friendsListedWhileClusterHadRoomAreStragglers(Growth growth) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 10);
        logInHost(party, growth);
        logInOnlineHost(party);
        logInStrangers(230);
        assertThat(strangers.getLast().closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);

        List<Player> friends = logInFriends(party);
        runForMs(5_000);

        assertThat(friends).allMatch(Player::isOnline);
    }

    @Test
    void refusalOfNewlyListedMembersSparesStraggler() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 2);
        logInListedMember(party, 0);
        logInStrangers(230);
        Roster grown = createParty(1, 10);
        Player listed = logInListedMember(grown, 2);
        runForMs(200);

        Player straggler = logInListedMember(grown, 1);
        runForMs(5_000);

        assertThat(listed.closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);
        assertThat(straggler.isOnline()).isTrue();
    }

    @Test
    void partyGrowsToNodeCapacityWhileClusterHasRoom() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 50);
        logInHost(party, Growth.FRIENDS_EXTEND_LIST);
        logInStrangers(110);

        List<Player> friends = logInFriends(party);
        runForMs(5_000);

        assertThat(friends).allMatch(Player::isOnline);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleLoginsDoNotStarvePartyAboveItsHomeShardsShare(boolean visitorsAreStragglers) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY)
                .withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(1, 10)));
        Roster visitorParty = visitorsAreStragglers ? createParty(2, 30) : Roster.NONE;
        if (visitorsAreStragglers) {
            logInListedMember(visitorParty, 0);
        }
        logInStrangers(visitorsAreStragglers ? 70 : 100);
        assertThat(cluster.listStatuses().stream().flatMap(status -> status.shards().stream()))
                .filteredOn(WorldStatus.ShardStatus::home)
                .hasSize(4);
        List<Player> visitors = new ArrayList<>();
        loop.schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(80), () -> {
            visitors.stream().filter(Player::isOnline).forEach(visitor -> visitor.sendAction(new Action.Logout()));
            int index = visitors.size();
            long avatarId = visitorsAreStragglers ? visitorParty.memberIds().get(1 + index % 29) : 10_000 + index;
            visitors.add(new Player(avatarId, visitorParty, getGridPosition(index % 100)));
        });
        runForMs(2_000);

        Roster party = createParty(1, 35);
        List<Player> members = IntStream.range(0, 35)
                .mapToObj(index -> logInListedMember(party, index))
                .toList();
        runForMs(5_000);

        assertThat(members).allMatch(Player::isOnline);
        assertThat(visitors).noneMatch(visitor -> visitor.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @Test
    void admitsLargePartyWhoseSpawnPointStrangersOccupy() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        logInStrangers(100);
        Position spawn = getGridPosition(50);
        LongStream.range(501, 516).forEach(id -> new Player(id, Roster.NONE, spawn));
        runForMs(5_000);

        Roster party = createParty(1, 45);
        List<Player> members = party.memberIds().stream()
                .map(id -> new Player(id, party, spawn))
                .toList();
        runForMs(5_000);

        assertThat(members).as("members of a party in a cluster with room").allMatch(Player::isOnline);
        for (int second = 0; second < 90; second++) {
            runForMs(1_000);
            assertThat(members.stream().map(Player::getOwnerNodeId).distinct()).hasSize(1);
            assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);
        }
    }

    @Test
    void earlierOfTwoWaitingLoginsIsAnsweredWithinFiveSeconds() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        Player earlier = logInListedMember(createParty(1, 50), 0);
        runForMs(3_000);
        logInListedMember(new Roster(2, 0, createParty(1, 50).memberIds()), 0);
        runForMs(2_100);

        assertThat(earlier.closeReason).as("answer to the earlier login").isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 600, 1_000, 2_100, 3_000, 3_900})
    void refusalOfPartyAnswersBothWaitingLoginsOfMember(int offsetMs) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        Player earlier = logInListedMember(createParty(1, 50), 0);
        runForMs(offsetMs);
        Player later = logInListedMember(createParty(1, 50), 0);
        runForMs(5_000 - offsetMs);

        assertThat(earlier.closeReason).as("answer to the earlier login").isNotNull();
        assertThat(later.closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);
    }

    /** Neither party fits on a node. The tokens name the same party with different members, or different parties. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void earlierLoginIsAnsweredWithinFiveSecondsAtEveryOffset(int partyIdOffset) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        for (int offsetMs = 100; offsetMs <= 4_100; offsetMs += 125) {
            Roster party = createParty(2 * offsetMs, 50);
            var earlier = new Player(
                    party.memberIds().getFirst(),
                    new Roster(
                            party.groupId() + partyIdOffset,
                            0,
                            party.memberIds().subList(0, 49)),
                    getGridPosition(0));
            runForMs(offsetMs);
            var later = new Player(earlier.avatarId, party, getGridPosition(0));
            runForMs(5_100);

            assertThat(List.of(earlier, later))
                    .as("logins that are %d ms apart", offsetMs)
                    .noneMatch(player -> player.answerOverdue);
        }
    }

    /** Neither party fits on a node. The later client closes when the earlier login is {@code closeMs} old. */
    @Test
    @ExpectedFailure("offsets without an answer after 5 s")
    void earlierLoginIsAnsweredWithinFiveSecondsIfLaterLoginIsAbandoned() {
        int closeMs = 3_950;
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        List<Integer> overdueOffsetsMs = new ArrayList<>();
        for (int offsetMs = closeMs - 50; offsetMs > 0; offsetMs -= offsetMs > 3_500 ? 20 : 125) {
            Roster party = createParty(2 * offsetMs, 50);
            var earlier = new Player(
                    party.memberIds().getFirst(),
                    new Roster(party.groupId() + 1, 0, party.memberIds()),
                    getGridPosition(0));
            runForMs(offsetMs);
            var later = new Player(earlier.avatarId, party, getGridPosition(0));
            runForMs(closeMs - offsetMs);
            later.client.close();
            runForMs(5_100 - closeMs);
            if (earlier.answerOverdue) {
                overdueOffsetsMs.add(offsetMs);
            }
        }

        assertThat(overdueOffsetsMs).as("offsets without an answer after 5 s").isEmpty();
    }

    /** Ten logins a second compete for the capacity that five logouts a second free. */
    @Test
    void loginsIntoFullClusterWithLogoutsAreAnsweredWithinFiveSeconds() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        var random = new SplittableRandom(1);
        for (int id = 1; id <= 700; id++) {
            strangers.add(
                    new Player(id, Roster.NONE, new Position(random.nextInt(6_400_000), random.nextInt(6_400_000), 0)));
            if (id > 250 && id % 2 == 0) {
                List<Player> online =
                        strangers.stream().filter(Player::isOnline).toList();
                online.get(random.nextInt(online.size())).sendAction(new Action.Logout());
            }
            runForMs(id < 200 ? 50 : 100);
        }
        runForMs(5_000);

        assertThat(strangers)
                .filteredOn(player -> player.answerOverdue)
                .as("logins without an answer after 5 s")
                .isEmpty();
        assertThat(listAvatarCounts().stream().mapToInt(Integer::intValue).sum())
                .isGreaterThan(NODE_COUNT * NODE_CAPACITY * 85 / 100);
    }

    /** No party fits on a node, so each waits for its timeout. The strangers split the home shard meanwhile. */
    @Test
    @ExpectedFailure("logins without an answer after 5 s")
    void homeSplitDoesNotRestartTimeoutOfPendingLogin() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40)
                .withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(1, 10)));
        List<Player> hosts = new ArrayList<>();
        for (int index = 1; index <= 30; index++) {
            hosts.add(logInListedMember(createParty(index, 50), 0));
            strangers.add(new Player(index, Roster.NONE, getGridPosition(index)));
            runForMs(300);
        }
        runForMs(5_000);

        assertThat(hosts)
                .filteredOn(host -> host.answerOverdue)
                .as("logins without an answer after 5 s")
                .isEmpty();
    }

    /** The earlier login's spawn point is on a full node, so it needs the fallback. */
    @ParameterizedTest
    @ValueSource(ints = {2_700, 3_400, 3_600, 3_700, 3_800, 3_900})
    void refusalOfLaterLoginDoesNotRestartSearchOfEarlierLogin(int refusalMs) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        Roster oversized = createParty(1, 50);
        var crowd = new Position(1_000_000, 1_000_000, 0);
        LongStream.rangeClosed(101, 134).forEach(id -> new Player(id, Roster.NONE, crowd));
        runForMs(6_000);
        logInListedMember(oversized, 1);
        runForMs(4_000 - refusalMs);
        var earlier = new Player(1_000, Roster.NONE, crowd);
        runForMs(100);
        Player later = logInListedMember(oversized, 0);
        runForMs(4_900);

        assertThat(later.closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);
        assertThat(earlier.isOnline())
                .as("the earlier login is online after 5 s")
                .isTrue();
    }

    /** No node has room for either party. The earlier login reaches its home shard last, so it waits from its start. */
    @ParameterizedTest
    @CsvSource({"1500, false", "3000, false", "3600, false", "3800, false", "3900, false", "3000, true"})
    void refusalOfLaterLoginDoesNotRestartTimeoutOfOtherParty(int refusalMs, boolean friendStartsDecision) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40).withGatewayCount(2));
        List<String> addresses = cluster.listClientAddresses();
        Roster laterParty = createParty(1, 50);
        var earlierParty = new Roster(2, 0, laterParty.memberIds());
        new Player(1_001, laterParty, getGridPosition(0));
        runForMs(4_000 - refusalMs);
        Runnable heal = cluster.getGateways().getFirst().getClientPort().obstruct();
        var earlier = new Player(1_000, earlierParty, getGridPosition(0), List.of(addresses.getFirst()));
        runForMs(50);
        var later = new Player(1_000, laterParty, getGridPosition(0), List.of(addresses.getLast()));
        runForMs(100);
        heal.run();
        runForMs(2_000);
        if (friendStartsDecision) {
            logInListedMember(earlierParty, 2);
        }
        runForMs(2_850);

        assertThat(later.closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);
        assertThat(earlier.closeReason).as("answer to the earlier login").isEqualTo(ClientListener.CloseReason.REFUSED);
    }

    @Test
    void refusalOfLaterLoginWithOversizedPartyDoesNotCoverEarlierLogin() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, 40));
        Roster oversized = createParty(1, 50);
        var crowd = new Position(1_000_000, 1_000_000, 0);
        LongStream.rangeClosed(101, 134).forEach(id -> new Player(id, Roster.NONE, crowd));
        runForMs(6_000);
        logInListedMember(oversized, 1);
        runForMs(3_500);
        var earlier = new Player(1_000, Roster.NONE, crowd);
        runForMs(100);
        Player later = logInListedMember(oversized, 0);
        runForMs(4_900);

        assertThat(later.closeReason).isEqualTo(ClientListener.CloseReason.REFUSED);
        assertThat(earlier.isOnline()).isTrue();
    }

    /** The strangers split the home shard, so no shard knows all the parties. */
    @ParameterizedTest
    @CsvSource({"10, 43, 1", "10, 43, 5", "10, 50, 3", "10, 50, 13", "20, 26, 1", "30, 12, 1"})
    void visitsOfPartiesOfSeveralHomeShardsRefuseNoSingleLoginAndDelayNoAnswer(
            int partyCount, int partySize, int stayStepCount) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY)
                .withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(1, 10)));
        logInStrangers(45);
        strangers.forEach(stranger -> stranger.sendAction(new Action.Logout()));
        runForMs(2_000);

        assertThat(logInDuringShortPartyVisits(partyCount, partySize, stayStepCount))
                .noneMatch(player -> player.answerOverdue)
                .filteredOn(player -> player.partyId == 0)
                .noneMatch(single -> single.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @Test
    void partyThatHasLeftHoldsNoNode() {
        assertThat(logInDuringShortPartyVisits())
                .filteredOn(player -> player.partyId != 0)
                .as("refused parties")
                .noneMatch(host -> host.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @Test
    void unusedReservationsOfLargePartiesRefuseNoSingleLogin() {
        assertThat(logInDuringShortPartyVisits())
                .filteredOn(player -> player.partyId == 0)
                .as("refused single logins")
                .noneMatch(single -> single.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @Test
    void unusedReservationsOfLargePartiesDelayNoAnswerBeyondFiveSeconds() {
        assertThat(logInDuringShortPartyVisits())
                .as("logins without an answer after 5 s")
                .noneMatch(player -> player.answerOverdue);
    }

    /** One member of each of 10 large parties logs in, logs out within 300 ms, and repeats that 2 s later. Single avatars log in meanwhile. */
    private List<Player> logInDuringShortPartyVisits() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        return logInDuringShortPartyVisits(10, 43, 0);
    }

    /** A member stays for {@code stayStepCount} further steps of 300 ms. */
    private List<Player> logInDuringShortPartyVisits(int partyCount, int partySize, int stayStepCount) {
        Map<Integer, Integer> onlineStepCountsByPartyId = new HashMap<>();
        Map<Integer, Player> hostsByPartyId = new HashMap<>();
        Map<Integer, Integer> loginStepsByPartyId = new HashMap<>();
        List<Player> players = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            for (int partyId = 1; partyId <= partyCount; partyId++) {
                Player host = hostsByPartyId.get(partyId);
                if (step == loginStepsByPartyId.getOrDefault(partyId, partyId)) {
                    hostsByPartyId.put(partyId, logInListedMember(createParty(partyId, partySize), 0));
                    players.add(hostsByPartyId.get(partyId));
                } else if (host != null
                        && (host.closeReason != null
                                || (host.isOnline()
                                        && onlineStepCountsByPartyId.merge(partyId, 1, Integer::sum)
                                                > stayStepCount))) {
                    onlineStepCountsByPartyId.remove(partyId);
                    host.sendAction(new Action.Logout());
                    hostsByPartyId.remove(partyId);
                    loginStepsByPartyId.put(partyId, step + 7);
                }
            }
            players.stream()
                    .filter(player -> player.partyId == 0 && player.isOnline())
                    .forEach(single -> single.sendAction(new Action.Logout()));
            if (step % 2 == 0) {
                players.add(new Player(1 + step, Roster.NONE, getGridPosition(step)));
            }
            runForMs(300);
        }
        return players;
    }

    @Test
    void joiningOfflineWorldGroupDoesNotOverfillNodes() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<Player> players = LongStream.range(1_000, 1_036)
                .mapToObj(id -> new Player(id, Roster.NONE, getGridPosition(0)))
                .toList();
        runForMs(3_000);
        Player founder = players.getFirst();
        founder.sendAction(new Action.CreateGroup());
        runForMs(1_000);
        worldGroupId = OptionalLong.of(founder.client.getState().roster().groupId());
        for (Player invitee : players.subList(1, players.size())) {
            founder.sendAction(new Action.InviteToGroup(invitee.avatarId));
            runForMs(300);
        }
        var join = new Action.JoinGroup(worldGroupId.getAsLong());
        List<Player> members = players.subList(0, players.size() - 1);
        members.stream().skip(1).forEach(member -> member.sendAction(join));
        runForMs(1_000);
        members.forEach(member -> member.sendAction(new Action.Logout()));
        logInStrangers(230);

        players.getLast().sendAction(join);
        runForMs(1_000);
        members.forEach(member -> new Player(member.avatarId, Roster.NONE, getGridPosition(0)));
        runForMs(8_000);

        assertThat(listAvatarCounts()).as("avatars of each node").allMatch(count -> count <= NODE_CAPACITY);
    }

    @Test
    void restartOfFullClusterAdmitsNoListedMembers() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<Roster> parties = IntStream.rangeClosed(1, 4)
                .mapToObj(partyId -> createParty(partyId, 10))
                .toList();
        parties.forEach(party -> logInHost(party, Growth.HOST_FORMS_PARTY));
        logInStrangers(221);
        parties.forEach(this::logInOnlineHost);

        cluster.getNodes().forEach(node -> node.stop(true));
        runForMs(1_000);
        cluster.getNodes().forEach(SimulatedNode::start);
        runForMs(15_000);
        List<Player> friends =
                parties.stream().flatMap(party -> logInFriends(party).stream()).toList();
        runForMs(5_000);

        assertThat(friends).allMatch(friend -> friend.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 70, 300})
    void homeShardsDoNotGrantSameFreeCapacity(int intervalMs) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY)
                .withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(1, 10)));
        List<Roster> parties = IntStream.rangeClosed(1, 9)
                .mapToObj(partyId -> createParty(partyId, 12))
                .toList();
        parties.forEach(party -> logInHost(party, Growth.HOST_FORMS_PARTY));
        // There is room for the friends of one host.
        logInStrangers(225 - 9 - 15);

        for (Roster party : parties) {
            logInListedMember(party, 0).joinsWhileOnline = true;
            runForMs(intervalMs);
        }
        runForMs(5_000);
        List<List<Player>> friendsByParty =
                parties.stream().map(this::logInFriends).toList();
        runForMs(5_000);

        assertPartiesAreWhole(friendsByParty);
        assertThat(friendsByParty)
                .filteredOn(friends -> friends.getFirst().isOnline())
                .hasSize(1);
    }

    @Test
    void refusesFriendsWhosePartyFitsOnNoNode() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 24);
        logInHost(party, Growth.HOST_FORMS_PARTY);
        assertThat(logInLargePartyPerNode()).allMatch(Player::isOnline);
        logInOnlineHost(party);
        runForMs(3_000);

        List<Player> friends = logInFriends(party);
        runForMs(5_000);

        assertThat(friends).allMatch(friend -> friend.closeReason == ClientListener.CloseReason.REFUSED);
    }

    @Test
    void stragglersOfLargePartyGetOneOwnerAfterOtherLargePartiesHaveEntered() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 24);
        logInListedMember(party, 0);
        runForMs(4_000);
        logInLargePartyPerNode();

        List<Player> friends = logInFriends(party);
        runForMs(10_000);

        assertThat(friends.stream().map(Player::getOwnerNodeId).distinct())
                .as("owners of the stragglers")
                .hasSize(1);
        assertThat(listAvatarCounts()).containsExactlyInAnyOrder(24, 32, 32, 32, 32);
    }

    @ParameterizedTest
    @CsvSource({"1, 8", "26, 8", "1, 30", "26, 30"})
    void partiesThatFitOnNoNodeDoNotDelaySingleLogins(int onlineCount, int refusedPartyCount) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        for (int partyId = 1; partyId <= NODE_COUNT; partyId++) {
            Roster party = createParty(partyId, 26);
            IntStream.range(0, onlineCount).forEach(index -> logInListedMember(party, index));
            runForMs(5_000);
        }
        List<Player> hosts = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            if (index % 10 == 0) {
                IntStream.rangeClosed(1, refusedPartyCount)
                        .forEach(offset -> hosts.add(logInListedMember(createParty(NODE_COUNT + offset, 43), 0)));
            }
            var single = new Player(1 + index, Roster.NONE, getGridPosition(0));
            runForMs(500);

            assertThat(single.isOnline()).as("login of %s", single).isTrue();
            single.sendAction(new Action.Logout());
            if (index % 10 == 9) {
                assertThat(hosts).allMatch(host -> host.closeReason == ClientListener.CloseReason.REFUSED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {48, 50})
    void partiesThatEachNeedWholeNodeGatherOnOnePointWithinCapacity(int partySize) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        List<Roster> parties = List.of(createParty(1, partySize), createParty(2, partySize));
        Position point = getGridPosition(0);
        List<Player> anchors = new ArrayList<>();
        for (Roster party : parties) {
            anchors.add(logInListedMember(party, 0));
            runForMs(5_000);
        }
        anchors.forEach(anchor -> anchor.sendAction(new Action.Teleport(point, false)));
        runForMs(5_000);
        List<List<Player>> friendsByParty = new ArrayList<>();
        for (Roster party : parties) {
            friendsByParty.add(logInFriends(party));
            runForMs(5_000);
        }

        friendsByParty.forEach(friends -> friends.getFirst().sendAction(new Action.Teleport(point, true)));
        runForMs(5_000);

        assertThat(listAvatarCounts()).containsExactlyInAnyOrder(partySize, partySize, 0, 0, 0);
        assertHandoffsHaveEnded();
    }

    @Test
    void partyThatOnlineAvatarsFormGetsOneOwnerAlthoughNoNodeHasRoom() {
        assertThat(formPartyThatFitsOnNoNode().stream()
                        .map(Player::getOwnerNodeId)
                        .distinct())
                .hasSize(1);
        assertHandoffsHaveEnded();
    }

    @Test
    @ExpectedFailure("avatars of each node")
    void partyThatOnlineAvatarsFormOverfillsNoNode() {
        formPartyThatFitsOnNoNode();

        assertThat(listAvatarCounts()).as("avatars of each node").allMatch(count -> count <= NODE_CAPACITY);
    }

    /** No admission is involved, so nobody can be refused. */
    private List<Player> formPartyThatFitsOnNoNode() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        assertThat(logInLargePartyPerNode()).allMatch(Player::isOnline);
        Roster party = createParty(1, 24);
        party.memberIds().forEach(id -> new Player(id, Roster.NONE, getGridPosition(0)));
        runForMs(5_000);
        List<Player> members = IntStream.range(0, 24)
                .mapToObj(index -> logInListedMember(party, index))
                .toList();
        members.forEach(member -> member.joinsWhileOnline = true);
        runForMs(3_000);
        return members;
    }

    @Test
    @ExpectedFailure("party of avatarId=1000")
    void partyThatFullHotspotHasRefusedIsNotAdmittedInPart() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        for (int id = 1; id <= 210; id++) {
            strangers.add(new Player(
                    id, Roster.NONE, new Position(1_000_000 + id % 15 * 1_000, 3_000_000 + id / 15 * 1_000, 0)));
            runForMs(70);
        }
        runForMs(5_000);
        Roster party = createParty(1, PARTY_SIZE);
        List<Player> members = new ArrayList<>(List.of(logInListedMember(party, 0)));
        runForMs(1_000);

        strangers.subList(0, 10).forEach(stranger -> stranger.sendAction(new Action.Logout()));
        runForMs(2_000);
        members.addAll(logInFriends(party));
        runForMs(5_000);

        assertPartiesAreWhole(List.of(members));
    }

    @Test
    void partyGetsOneOwnerOnSpawnPointThatFillsAnchorNode() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 10);
        Position spawn = getGridPosition(0);
        List<Player> members = new ArrayList<>();
        party.memberIds().subList(0, 5).forEach(id -> members.add(new Player(id, party, spawn)));
        runForMs(4_000);
        for (int id = 1; id <= 60; id++) {
            strangers.add(new Player(id, Roster.NONE, spawn));
            runForMs(80);
        }
        party.memberIds().subList(5, 10).forEach(id -> members.add(new Player(id, party, getGridPosition(200))));
        runForMs(5_000);

        members.getLast().sendAction(new Action.Teleport(spawn, true));
        runForMs(2_000);

        assertThat(members.stream().map(Player::getOwnerNodeId).distinct()).hasSize(1);
        assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);
        assertHandoffsHaveEnded();
    }

    @ParameterizedTest
    @CsvSource({"12, 10, 2, 2000", "20, 8, 1, 2000", "5, 30, 0, 8000"})
    void partiesThatGatherOnOnePointAtOnceGetOneOwnerEach(
            int partyCount, int onlineCount, int absentCount, int timeoutMs) {
        assertPartiesGatherOnOnePoint(partyCount, onlineCount, absentCount, timeoutMs);
    }

    @Test
    @ExpectedFailure("owners of a gathered party")
    void partiesThatNeedOneNodeEachGatherOnOnePointWithinTwoSeconds() {
        for (int nextSeed = 1; nextSeed <= 10; nextSeed++) {
            var test = new PartyAdmissionTest();
            test.seed = nextSeed;
            test.assertPartiesGatherOnOnePoint(NODE_COUNT, 30, 0, 2_000);
        }
    }

    private void assertPartiesGatherOnOnePoint(int partyCount, int onlineCount, int absentCount, int timeoutMs) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Position point = getGridPosition(0);
        List<List<Player>> parties = new ArrayList<>();
        for (int partyId = 1; partyId <= partyCount; partyId++) {
            Roster party = createParty(partyId, onlineCount + absentCount);
            parties.add(IntStream.range(0, onlineCount)
                    .mapToObj(index -> logInListedMember(party, index))
                    .toList());
            runForMs(2_000);
        }
        runForMs(3_000);
        parties.forEach(members -> members.getFirst().sendAction(new Action.Teleport(point, false)));
        runForMs(5_000);

        parties.forEach(members -> members.get(1).sendAction(new Action.Teleport(point, true)));
        runForMs(timeoutMs);

        for (List<Player> members : parties) {
            assertThat(members.get(1).lastStatus).isEqualTo(ActionStatus.OK);
            assertThat(members.stream().map(Player::getOwnerNodeId).distinct())
                    .as("owners of a gathered party")
                    .hasSize(1);
        }
        assertHandoffsHaveEnded();
        assertThat(listAvatarCounts()).allMatch(count -> count <= NODE_CAPACITY);
    }

    private void assertHandoffsHaveEnded() {
        runForMs(3_000);
        long handoffCount = sumCounter(WorldStatus.HANDOFFS);
        runForMs(5_000);
        assertThat(sumCounter(WorldStatus.HANDOFFS)).isEqualTo(handoffCount);
    }

    @ParameterizedTest
    @CsvSource({"190, 50", "210, 58"})
    void partyGetsOneOwnerWhileEverySurvivorIsFull(int strangerCount, int maxAvatarCount) {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        Roster party = createParty(1, 10);
        List<Player> members = party.memberIds().stream()
                .map(id -> new Player(id, party, getGridPosition(id < 1_005 ? 0 : 191)))
                .toList();
        logInStrangers(strangerCount);
        cluster.getNodes().getLast().stop(false);
        runForMs(10_000);

        members.getLast().sendAction(new Action.Teleport(getGridPosition(0), true));
        runForMs(5_000);

        assertThat(members.getLast().lastStatus).isEqualTo(ActionStatus.OK);
        assertThat(members.stream().map(Player::getOwnerNodeId).distinct())
                .as("owners of the party")
                .hasSize(1);
        assertThat(listAvatarCounts()).allMatch(count -> count <= maxAvatarCount);
        assertHandoffsHaveEnded();
    }

    @Test
    void countsOnlyTeleportsThatEndAsRefused() {
        startCluster(ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY));
        for (int id = 1; id <= 230; id++) {
            strangers.add(new Player(
                    id, Roster.NONE, new Position(3_000_000 + id % 15 * 15_000, 2_000_000 + id / 15 * 15_000, 0)));
            runForMs(70);
        }
        runForMs(6_000);
        List<Player> players = strangers.stream().filter(Player::isOnline).toList();
        long loginRefusalCount = sumCounter(WorldStatus.REFUSALS);

        for (int distance : List.of(30_000, -90_000)) {
            for (Player player : players) {
                var avatar = player.client.findEntity(player.avatarId);
                player.sendAction(new Action.Teleport(new Position(avatar.x() + distance, avatar.y(), 0), false));
            }
            runForMs(5_000);

            assertThat(players)
                    .filteredOn(player -> player.lastStatus == ActionStatus.REFUSED)
                    .hasSize((int) (sumCounter(WorldStatus.REFUSALS) - loginRefusalCount));
        }
        assertThat(sumCounter(WorldStatus.REFUSALS)).isGreaterThan(loginRefusalCount);
    }

    private long sumCounter(String name) {
        return cluster.listStatuses().stream()
                .mapToLong(status -> status.counters().getOrDefault(name, 0L))
                .sum();
    }

    private List<Player> logInLargePartyPerNode() {
        List<Player> members = new ArrayList<>();
        for (int partyId = 2; partyId < 2 + NODE_COUNT; partyId++) {
            Roster party = createParty(partyId, 32);
            members.add(logInListedMember(party, 0));
            members.addAll(logInFriends(party));
            runForMs(5_000);
        }
        return members;
    }

    private static Roster createParty(int partyId, int size) {
        return new Roster(
                partyId,
                0,
                LongStream.range(partyId * 1_000, partyId * 1_000 + size)
                        .boxed()
                        .toList());
    }

    private static Position getGridPosition(int index) {
        return new Position(300_000 + index % 16 * 350_000, 300_000 + index / 16 * 350_000, 0);
    }

    private void logInStrangers(int count) {
        for (int index = 0; index < count; index++) {
            strangers.add(new Player(1 + index, Roster.NONE, getGridPosition(index)));
            runForMs(70);
        }
        runForMs(5_000);
    }

    private Player logInListedMember(Roster party, int index) {
        return new Player(
                party.memberIds().get(index),
                party,
                new Position(
                        400_000 + (int) party.groupId() % 10 * 600_000 + index,
                        3_000_000 + (int) party.groupId() / 10 * 600_000,
                        0));
    }

    /** Logs in the party's first member, so that no capacity is held for the others. */
    private Player logInHost(Roster party, Growth growth) {
        long hostId = party.memberIds().getFirst();
        if (growth == Growth.HOST_REJOINS_OFFLINE_PARTY) {
            Player friend = logInListedMember(party, 1);
            runForMs(1_000);
            friend.sendAction(new Action.Logout());
        }
        Player host = growth == Growth.FRIENDS_EXTEND_LIST
                ? logInListedMember(new Roster(party.groupId(), 0, List.of(hostId)), 0)
                : new Player(hostId, Roster.NONE, getGridPosition((int) party.groupId()));
        runForMs(1_000);
        return host;
    }

    private void logInOnlineHost(Roster party) {
        Player host = logInListedMember(party, 0);
        host.joinsWhileOnline = true;
        runForMs(1_000);
        assertThat(host.isOnline()).isTrue();
    }

    private List<Player> logInFriends(Roster party) {
        return IntStream.range(1, party.memberIds().size())
                .mapToObj(index -> logInListedMember(party, index))
                .toList();
    }

    private void startCluster(ClusterProfile profile) {
        cluster = new SimulatedCluster(loop, profile, new SplittableRandom(seed));
        runForMs(5_000);
    }

    private List<List<Player>> logInFirstMembers(int intervalMs) {
        List<List<Player>> parties = new ArrayList<>();
        for (int partyIndex = 0; partyIndex < PARTY_COUNT; partyIndex++) {
            parties.add(new ArrayList<>(List.of(logInMember(partyIndex, 0))));
            runForMs(intervalMs);
        }
        return parties;
    }

    private void logInOtherMembers(List<List<Player>> parties) {
        for (int partyIndex = 0; partyIndex < PARTY_COUNT; partyIndex++) {
            for (int memberIndex = 1; memberIndex < PARTY_SIZE; memberIndex++) {
                parties.get(partyIndex).add(logInMember(partyIndex, memberIndex));
            }
            runForMs(100);
        }
        runForMs(5_000);
    }

    private Player logInMember(int partyIndex, int memberIndex) {
        long firstId = 1 + (long) partyIndex * PARTY_SIZE;
        var party = new Roster(
                partyIndex + 1,
                0,
                LongStream.range(firstId, firstId + PARTY_SIZE).boxed().toList());
        var spawn =
                new Position(2_900_000 + partyIndex % 8 * 80_000 + memberIndex, 2_000_000 + partyIndex / 8 * 80_000, 0);
        return new Player(firstId + memberIndex, party, spawn);
    }

    private static void assertPartiesAreWhole(List<List<Player>> parties) {
        for (List<Player> party : parties) {
            assertThat(party)
                    .as("party of avatarId=%d", party.getFirst().avatarId)
                    .allMatch(
                            party.getFirst().isOnline()
                                    ? Player::isOnline
                                    : member -> member.closeReason == ClientListener.CloseReason.REFUSED);
        }
    }

    private List<Integer> listAvatarCounts() {
        return cluster.listStatuses().stream()
                .map(status -> status.shards().stream()
                        .mapToInt(WorldStatus.ShardStatus::avatarCount)
                        .sum())
                .toList();
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}

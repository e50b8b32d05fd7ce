package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.world.entity.Invitations;
import dev.throng.world.entity.LongLists;
import dev.throng.world.entity.PendingActions;
import dev.throng.world.entity.PendingRulesCalls;
import dev.throng.world.entity.ResultHistory;
import dev.throng.world.entity.RulesOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** An avatar in formats 2 to 5. Each format added flags, so one reader serves all of them. */
final class LegacyAvatar extends LegacyEntity {
    static final class OpenTrade {
        final Trade trade;
        int remainingMs = Limits.TRADE_TIMEOUT_MS;
        long cancelSequence;

        boolean announced;

        OpenTrade(Trade trade, boolean announced) {
            this.trade = trade;
            this.announced = announced;
        }
    }

    record PendingTeleport(long sequence, Action.Teleport action, int ageMs) {}

    private static final RecordCodec<Trade> TRADE_CODEC = RecordCodec.of(Trade.class);
    private static final RecordCodec<Roster> ROSTER_CODEC = RecordCodec.of(Roster.class);
    private static final RecordCodec<PendingTeleport> TELEPORT_CODEC = RecordCodec.of(PendingTeleport.class);
    private static final RecordCodec<LegacyMemberSearch> SEARCH_CODEC = RecordCodec.of(LegacyMemberSearch.class);
    private static final int HAS_TELEPORT_FLAG = 1;
    private static final int HAS_SEARCH_FLAG = 2;
    private static final int HAS_EXPIRED_SESSION_FLAG = 4;
    private static final int HAS_CHAT_NOTICES_FLAG = 8;
    private static final int MAX_ENDED_SESSIONS = 8;
    private static final int IS_PERFORMER_FLAG = 1;

    private static final int HAS_CLAIMS_FLAG = 2;

    private static final int HAS_EXPIRY_FLAG = 4;

    private static final int HAS_INVITATIONS_FLAG = 8;
    private static final int HAS_PENDING_ACTIONS_FLAG = 16;
    private static final int HAS_MEMBERSHIP_CHANGES_FLAG = 128;
    private static final int HAS_RULES_CALLS_FLAG = 64;
    private static final long NO_EXPIRY_MS = -1;

    private static final int UNANNOUNCED_MS = 0;

    private long sessionId;

    private long expiredSessionId;

    private long minIssuedAtMs;

    private long minExpiresAtMs = NO_EXPIRY_MS;

    private byte[] customState = new byte[0];
    private final LongArrayList itemIds = new LongArrayList(0, -1);
    private final LongArrayList endedSessionIds = new LongArrayList(0, -1);

    private final ResultHistory results = new ResultHistory();

    final PendingActions pendingActions = new PendingActions();

    PendingRulesCalls pendingRulesCalls = PendingRulesCalls.NONE;
    private List<OpenTrade> trades = List.of();

    final LongArrayList invitedGroupIds = new LongArrayList(0, -1);

    Invitations invitations = Invitations.NONE;
    private Roster roster = Roster.NONE;

    final LegacySessionNotes notes = new LegacySessionNotes();
    final LegacyMovement movement = new LegacyMovement();
    private int sessionEpoch;
    private boolean performer;

    Roster pendingRoster = Roster.NONE;

    Roster claimedParty = Roster.NONE;

    @Nullable
    PendingTeleport pendingTeleport;

    @Nullable
    LegacyMemberSearch memberSearch;

    LegacyAvatar(long id) {
        super(id);
    }

    static LegacyAvatar create(long id, byte[] customState) {
        var avatar = new LegacyAvatar(id);
        avatar.customState = customState;
        for (int index = 0; index < Ids.STARTER_ITEM_COUNT; index++) {
            avatar.itemIds.addLong(Ids.getStarterItemId(id, index));
        }
        return avatar;
    }

    @Override
    long itemId() {
        return 0;
    }

    @Override
    byte[] customState() {
        return customState;
    }

    long groupId() {
        return roster.groupId();
    }

    long lastInputSequence() {
        return movement.lastInputSequence;
    }

    int getSessionEpoch() {
        return sessionEpoch;
    }

    boolean isPerformer() {
        return performer;
    }

    void setPerformer(boolean newPerformer) {
        performer = newPerformer;
    }

    void setRoster(Roster newRoster) {
        roster = newRoster;
    }

    void recordMembershipChanges(Roster nextRoster) {
        if (isOnline()) {
            markChanged();
            notes.addChanges(roster, nextRoster, version);
        }
    }

    void logOut(int formatVersion) {
        var changes = notes.changes;
        var notices = notes.notices;
        endSession();
        if (formatVersion >= 5) {
            notes.changes = changes;
            notes.notices = notices;
        }
    }

    /** Drops the notes. The offers of formats 2 and 3 become pending actions, and their invitations get no inviter or roster version. */
    void convertState() {
        notes.clear();
        if (!pendingActions.hasAction()) {
            trades.stream()
                    .filter(open -> open.trade.offererId() == id)
                    .forEach(open -> pendingActions.addAction(open.trade.offerSequence(), false));
        }
        invitations = new Invitations(Stream.concat(
                        invitedGroupIds.stream()
                                .map(groupId -> new Invitations.Invitation(groupId, 0, 0, sessionEpoch)),
                        invitations.invitations().stream())
                .skip(Math.max(
                        0, invitedGroupIds.size() + invitations.invitations().size() - Invitations.MAX_COUNT))
                .toList());
        invitedGroupIds.clear();
    }

    Roster getRoster() {
        return roster;
    }

    boolean isLoggingOut() {
        return pendingActions.logoutSequence != 0;
    }

    boolean hasPendingActions() {
        if (pendingActions.hasAction()) {
            return pendingActions.hasActionOfCurrentSession();
        }
        return pendingRoster.groupId() != 0 || trades.stream().anyMatch(open -> open.trade.offererId() == id);
    }

    void deferLogout() {
        pendingActions.logoutSequence = lastInputSequence();
    }

    List<OpenTrade> getTrades() {
        return trades;
    }

    void addTrade(OpenTrade open) {
        if (trades.isEmpty()) {
            trades = new ArrayList<>(1);
        }
        trades.add(open);
    }

    void removeTrade(OpenTrade open) {
        trades.remove(open);
        if (trades.isEmpty()) {
            trades = List.of();
        }
    }

    boolean isEndedSession(long candidateId) {
        return endedSessionIds.containsLong(candidateId);
    }

    boolean startSession(long newSessionId) {
        if (newSessionId == sessionId || isEndedSession(newSessionId)) {
            return false;
        }
        endSession();
        sessionId = newSessionId;
        markChanged();
        return true;
    }

    @Nullable
    LegacyIdentity findEffectiveClaims(LegacyIdentity token) {
        if (token.issuedAtMs() != 0) {
            return isSuperseded(token) && !token.expiresBefore(minIssuedAtMs) ? null : token;
        }
        if (token.expiresAtMs() >= minExpiresAtMs) {
            return token;
        }
        Roster party = token.party().groupId() == getClaimedPartyId() ? token.party() : Roster.NONE;
        return new LegacyIdentity(id, token.performer() && performer, party, 0, token.expiresAtMs());
    }

    boolean isSuperseded(LegacyIdentity token) {
        return token.issuedAtMs() != 0 && token.issuedAtMs() < minIssuedAtMs;
    }

    long getClaimedPartyId() {
        return minIssuedAtMs == 0 && groupId() <= Ids.MAX_STUDIO_ID ? groupId() : claimedParty.groupId();
    }

    boolean mayHaveUnrecordedClaim() {
        return minExpiresAtMs == NO_EXPIRY_MS
                && groupId() != 0
                && groupId() <= Ids.MAX_STUDIO_ID
                && groupId() != getClaimedPartyId();
    }

    void recordExpiry(LegacyIdentity token) {
        minExpiresAtMs = token.issuedAtMs() == 0 && token.expiresAtMs() >= minExpiresAtMs
                ? token.expiresAtMs()
                : Math.max(minExpiresAtMs, token.expiresAtMs()) + 1;
    }

    void acceptToken(LegacyIdentity token) {
        minIssuedAtMs = token.issuedAtMs() != 0 ? token.issuedAtMs() : minIssuedAtMs + 1;
        setPerformer(token.performer());
    }

    void endSession() {
        if (sessionId != 0) {
            if (endedSessionIds.size() == MAX_ENDED_SESSIONS) {
                endedSessionIds.removeAt(0);
            }
            endedSessionIds.addLong(sessionId);
        }
        expireSession();
    }

    void expireSession() {
        if (isLoggingOut()) {
            complete(pendingActions.logoutSequence, ActionStatus.OK);
            pendingActions.logoutSequence = 0;
        }
        if (expiredSessionId == 0) {
            pendingActions.markSessionEnded();
        }

        notes.clear();
        sessionId = 0;
        sessionEpoch++;
        movement.idleMs = 0;
    }

    void recordExpiredSession() {
        expiredSessionId = sessionId;
    }

    boolean isExpiredSession(long candidateId) {
        return candidateId != 0 && candidateId == expiredSessionId;
    }

    void restoreSession(long restoredSessionId) {
        sessionId = restoredSessionId;
        sessionEpoch--;
        movement.creditOutage(LegacyMovement.MAX_CREDITED_OUTAGE_MS);
    }

    void spawn(Position position) {
        expiredSessionId = 0;
        move(position.x() - x(), position.y() - y(), position.z() - z);
        movement.resetBudget();
    }

    void complete(long sequence, ActionStatus status) {
        results.add(sequence, status, pendingActions.removeAction(sequence));
        markChanged();
    }

    void completeRulesCall(RulesOutcome outcome) {
        long sequence = pendingRulesCalls.calls().getFirst().actor().sequence();
        pendingRulesCalls = pendingRulesCalls.withoutFirstCall();
        setCustomState(outcome.getStateAfter(customState));
        complete(
                sequence,
                outcome.kind() == RulesOutcome.Kind.ACCEPTED ? ActionStatus.OK : ActionStatus.REJECTED_BY_RULES);
    }

    void setCustomState(byte[] state) {
        if (!Arrays.equals(state, customState)) {
            customState = state;
            markChanged();
        }
    }

    List<Long> listItemIds() {
        return List.copyOf(itemIds);
    }

    boolean isInventoryFull(int formatVersion) {
        long reservedCount = formatVersion <= 3
                ? 0
                : pendingActions.countPickups()
                        + trades.stream()
                                .filter(open -> open.trade.offererId() == id)
                                .count();
        return itemIds.size() + reservedCount >= Limits.MAX_INVENTORY_SIZE;
    }

    void addItem(long itemId) {
        if (itemId != 0) {
            itemIds.addLong(itemId);
            markChanged();
        }
    }

    boolean tryAddGrantedItem(long itemId) {
        boolean fits = itemIds.size() < Limits.MAX_GRANTED_INVENTORY_SIZE;
        if (fits) {
            addItem(itemId);
        }
        return fits;
    }

    boolean removeItem(long itemId) {
        if (!itemIds.removeLong(itemId)) {
            return false;
        }
        markChanged();
        return true;
    }

    @Override
    void writeDetails(ByteWriter writer, int formatVersion) {
        writer.writeVarint(sessionId);
        writer.writeVarint(getSessionEpoch());
        boolean hasClaims = minIssuedAtMs != 0;
        writer.writeByte((performer ? IS_PERFORMER_FLAG : 0)
                | (hasClaims ? HAS_CLAIMS_FLAG : 0)
                | (minExpiresAtMs != NO_EXPIRY_MS ? HAS_EXPIRY_FLAG : 0)
                | (pendingRulesCalls.calls().isEmpty() ? 0 : HAS_RULES_CALLS_FLAG)
                | (invitations.isEmpty() ? 0 : HAS_INVITATIONS_FLAG)
                | (notes.changes.isEmpty() ? 0 : HAS_MEMBERSHIP_CHANGES_FLAG)
                | (pendingActions.isEmpty() ? 0 : HAS_PENDING_ACTIONS_FLAG));
        if (hasClaims) {
            writer.writeVarint(minIssuedAtMs);
            ROSTER_CODEC.write(writer, claimedParty);
        }
        if (minExpiresAtMs != NO_EXPIRY_MS) {
            writer.writeVarint(minExpiresAtMs);
        }
        if (!invitations.isEmpty()) {
            invitations.write(writer);
        }
        if (!pendingActions.isEmpty()) {
            pendingActions.write(writer);
        }
        if (!notes.changes.isEmpty()) {
            notes.writeChanges(writer);
        }
        if (!pendingRulesCalls.calls().isEmpty()) {
            PendingRulesCalls.CODEC.write(writer, pendingRulesCalls);
        }
        writer.writeBytes(customState);
        LongLists.write(writer, itemIds);
        LongLists.write(writer, endedSessionIds);
        if (formatVersion <= LegacyShard.LAST_FORMAT_VERSION) {
            LongLists.write(writer, invitedGroupIds);
        }
        results.write(writer);
        ROSTER_CODEC.write(writer, roster);
        ROSTER_CODEC.write(writer, pendingRoster);
        writer.writeVarint(trades.size());
        for (OpenTrade open : trades) {
            TRADE_CODEC.write(writer, open.trade);
            writer.writeSigned(open.announced ? open.remainingMs : UNANNOUNCED_MS);
            writer.writeVarint(open.cancelSequence);
        }
        writer.writeByte((pendingTeleport == null ? 0 : HAS_TELEPORT_FLAG)
                | (memberSearch == null ? 0 : HAS_SEARCH_FLAG)
                | (notes.notices.isEmpty() ? 0 : HAS_CHAT_NOTICES_FLAG)
                | (expiredSessionId == 0 ? 0 : HAS_EXPIRED_SESSION_FLAG));
        if (!notes.notices.isEmpty()) {
            notes.writeNotices(writer);
        }
        if (expiredSessionId != 0) {
            writer.writeVarint(expiredSessionId);
        }

        if (pendingTeleport != null) {
            TELEPORT_CODEC.write(writer, pendingTeleport);
        }
        if (memberSearch != null) {
            SEARCH_CODEC.write(writer, memberSearch);
        }
    }

    @Override
    void readDetails(ByteReader reader) {
        sessionId = reader.readVarint();
        sessionEpoch = (int) reader.readVarint();
        int flags = reader.readUnsignedByte();
        setPerformer((flags & IS_PERFORMER_FLAG) != 0);
        if ((flags & HAS_CLAIMS_FLAG) != 0) {
            minIssuedAtMs = reader.readVarint();
            claimedParty = ROSTER_CODEC.read(reader);
        }
        if ((flags & HAS_EXPIRY_FLAG) != 0) {
            minExpiresAtMs = reader.readVarint();
        }
        if ((flags & HAS_INVITATIONS_FLAG) != 0) {
            invitations = Invitations.read(reader);
        }
        if ((flags & HAS_PENDING_ACTIONS_FLAG) != 0) {
            pendingActions.read(reader);
        }
        if ((flags & HAS_MEMBERSHIP_CHANGES_FLAG) != 0) {
            notes.readChanges(reader);
        }
        if ((flags & HAS_RULES_CALLS_FLAG) != 0) {
            pendingRulesCalls = PendingRulesCalls.CODEC.read(reader);
        }
        customState = reader.readBytes();
        LongLists.read(reader, itemIds);
        LongLists.read(reader, endedSessionIds);
        LongLists.read(reader, invitedGroupIds);
        results.read(reader);
        setRoster(ROSTER_CODEC.read(reader));
        pendingRoster = ROSTER_CODEC.read(reader);
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Trade trade = TRADE_CODEC.read(reader);
            int remainingMs = reader.readSignedInt();
            var open = new OpenTrade(trade, remainingMs != UNANNOUNCED_MS);
            if (open.announced) {
                open.remainingMs = remainingMs;
            }
            open.cancelSequence = reader.readVarint();
            addTrade(open);
        }
        int teleportFlags = reader.readUnsignedByte();
        if ((teleportFlags & HAS_CHAT_NOTICES_FLAG) != 0) {
            notes.readNotices(reader);
        }
        expiredSessionId = (teleportFlags & HAS_EXPIRED_SESSION_FLAG) != 0 ? reader.readVarint() : 0;
        pendingTeleport = (teleportFlags & HAS_TELEPORT_FLAG) != 0 ? TELEPORT_CODEC.read(reader) : null;
        memberSearch = (teleportFlags & HAS_SEARCH_FLAG) != 0 ? SEARCH_CODEC.read(reader) : null;
    }
}

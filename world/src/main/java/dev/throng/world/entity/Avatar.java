package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.MembershipChange;
import dev.throng.protocol.node.SessionEnd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A player's replicated state. All of it travels in a handoff, so durations are stored and times are not. */
public final class Avatar extends Entity {
    /** An open trade. The receiver counts down {@code remainingMs}; the offerer remembers its cancel action. */
    static final class OpenTrade {
        final Trade trade;
        int remainingMs = Limits.TRADE_TIMEOUT_MS;
        long cancelSequence;

        /** At the receiver, the region that sent the offer, or 0. The outcome takes that route instead of the home shard. */
        int offererRegionId;

        /** Whether {@link EntityEvent.TradeOpened} was emitted. Until then, clients and gateways do not know the trade. */
        boolean announced;

        OpenTrade(Trade trade, boolean announced) {
            this.trade = trade;
            this.announced = announced;
        }
    }

    /** A teleport that waits for reservations at its destination. */
    public record PendingTeleport(long sequence, Action.Teleport action, int ageMs) {}

    private static final RecordCodec<Trade> TRADE_CODEC = RecordCodec.of(Trade.class);
    private static final RecordCodec<Roster> ROSTER_CODEC = RecordCodec.of(Roster.class);
    private static final RecordCodec<PendingTeleport> TELEPORT_CODEC = RecordCodec.of(PendingTeleport.class);
    private static final RecordCodec<MemberSearch> SEARCH_CODEC = RecordCodec.of(MemberSearch.class);
    private static final RecordCodec<MembershipChange> CHANGE_CODEC = RecordCodec.of(MembershipChange.class);
    private static final int HAS_TELEPORT_FLAG = 1;
    private static final int HAS_SEARCH_FLAG = 2;
    private static final int HAS_EXPIRED_SESSION_FLAG = 4;
    private static final int HAS_CHAT_OUTBOX_FLAG = 8;
    private static final int MAX_ENDED_SESSIONS = 8;

    /** At least 30 minutes of play, so a client that lets its sessions expire on purpose gains under 8% in distance. */
    private static final int FULL_CREDIT_INTERVAL_VERSIONS = 36_000;

    private static final int IS_PERFORMER_FLAG = 1;

    private static final int HAS_CLAIMS_FLAG = 2;

    private static final int HAS_EXPIRY_FLAG = 4;

    private static final int HAS_INVITATIONS_FLAG = 8;
    private static final int HAS_PENDING_ACTIONS_FLAG = 16;
    private static final int HAS_FULL_CREDIT_VERSION_FLAG = 32;
    private static final int HAS_MEMBERSHIP_CHANGES_FLAG = 128;
    private static final int HAS_RULES_CALLS_FLAG = 64;
    private static final int HAS_PERMISSIONS_FLAG = 1 << 10;
    private static final int HAS_COMMAND_HISTORY_FLAG = 1 << 11;
    private static final int HAS_CHAT_DEBT_FLAG = 1 << 12;
    private static final int HAS_STATE_VERSION_FLAG = 1 << 13;
    private static final long NO_EXPIRY_MS = -1;

    /** Encodes an unannounced offer in the field {@code remainingMs}, which is unused at an offerer. */
    private static final int UNANNOUNCED_MS = 0;

    /** A login that starts no session within this time was abandoned, and delays the restoration of an expired one no longer. */
    private static final int ABANDONED_LOGIN_TIMEOUT_MS = 10_000;

    private long sessionId;

    /** The session that the logout timeout has ended, until it is restored or another session starts. */
    private long expiredSessionId;

    /** From this version on, a restored session gets the movement budget for a full queue of inputs. */
    private long fullCreditVersion;

    /** A token that was issued before this time is superseded. */
    private long minIssuedAtMs;

    /** A token without an issue time that expires before this may be a replay.  */
    private long minExpiresAtMs = NO_EXPIRY_MS;

    private byte[] customState = new byte[0];
    private int stateVersion;
    private final LongArrayList itemIds = new LongArrayList(0, -1);
    /** The newest sessions that a logout or another login has ended, oldest first. */
    private final LongArrayList endedSessionIds = new LongArrayList(0, -1);

    private final ResultHistory results = new ResultHistory();

    final PendingActions pendingActions = new PendingActions();

    private PendingRulesCalls pendingRulesCalls = PendingRulesCalls.NONE;
    private List<OpenTrade> trades = List.of();

    Invitations invitations = Invitations.NONE;
    private Permissions permissions = Permissions.NONE;
    CommandHistory commandHistory = CommandHistory.NONE;

    private Roster roster = Roster.NONE;

    /** The session's recent changes of {@link #roster}, oldest first. A resumed view learns from them who was a member, and when. */
    private List<MembershipChange> membershipChanges = List.of();

    ChatOutbox chatOutbox = ChatOutbox.EMPTY;

    /** The first member of {@link #roster}, or 0. Planners read it often, and this copy saves them four cache misses. */
    private long firstMemberId;

    /** While a group change is unanswered, the newest known roster of that group; otherwise {@link Roster#NONE}. */
    Roster pendingRoster = Roster.NONE;

    /** The party that the newest token names, at its newest known version. It has members only until it is adopted. */
    Roster claimedParty = Roster.NONE;

    public @Nullable PendingTeleport pendingTeleport;

    /** Set once the destination has refused {@link #pendingTeleport} as a new entry. */
    public @Nullable MemberSearch memberSearch;

    Avatar(long id) {
        super(id);
        Movements.resetBudget(this);
    }

    /** Returns a new offline avatar with its starter items. */
    public static Avatar create(long id, byte[] customState) {
        var avatar = new Avatar(id);
        avatar.customState = customState;
        for (int index = 0; index < Ids.STARTER_ITEM_COUNT; index++) {
            avatar.itemIds.addLong(Ids.getStarterItemId(id, index));
        }
        return avatar;
    }

    @Override
    public long itemId() {
        return 0;
    }

    @Override
    public byte[] customState() {
        return customState;
    }

    public Roster getRoster() {
        return roster;
    }

    public long getFirstMemberId() {
        return firstMemberId;
    }

    void setRoster(Roster newRoster) {
        roster = newRoster;
        firstMemberId =
                newRoster.memberIds().isEmpty() ? 0 : newRoster.memberIds().getFirst();
        setLong(GROUP_ID, newRoster.groupId());
    }

    /** Returns the changes of the last {@link MembershipChange#RETAINED_VERSION_COUNT} versions. */
    public List<MembershipChange> getMembershipChanges() {
        long minVersion = version() - MembershipChange.RETAINED_VERSION_COUNT;
        return hasOldMembershipChange()
                ? membershipChanges.stream()
                        .filter(change -> change.version() >= minVersion)
                        .toList()
                : membershipChanges;
    }

    /** Call it before {@code nextRoster} is set. */
    void recordMembershipChanges(Roster nextRoster) {
        if (isOnline()) {
            markChanged();
            List<MembershipChange> changes = new ArrayList<>(getMembershipChanges());
            changes.addAll(MembershipChange.listChanges(roster, nextRoster, version()));
            membershipChanges = List.copyOf(changes);
        }
    }

    boolean hasMembershipChanges() {
        return !membershipChanges.isEmpty();
    }

    boolean hasOldMembershipChange() {
        return !membershipChanges.isEmpty()
                && membershipChanges.getFirst().version() < version() - MembershipChange.RETAINED_VERSION_COUNT;
    }

    void removeOldMembershipChanges() {
        membershipChanges = getMembershipChanges();
    }

    boolean hasTimers() {

        return pendingTeleport != null || !trades.isEmpty() || isLoggingOut();
    }

    /** Returns whether a logout waits for results. No later input applies then. */
    public boolean isLoggingOut() {
        return pendingActions.logoutSequence != 0;
    }

    /** Returns whether an action of the current session, other than a logout, or a change of group lacks its final result. */
    public boolean hasPendingActions() {
        return pendingActions.hasActionOfCurrentSession() || pendingRoster.groupId() != 0;
    }

    /** Makes the latest input a logout that is completed when the session ends. */
    public void deferLogout() {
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

    public long getSessionId() {
        return sessionId;
    }

    /** Returns whether a login of {@code candidateId} is a delayed copy, which must not take the avatar back. */
    public boolean isEndedSession(long candidateId) {
        return endedSessionIds.containsLong(candidateId);
    }

    /** Fences the current session, unless {@code newSessionId} has or has had the avatar. Returns whether it did. */
    public boolean startSession(long newSessionId) {
        if (newSessionId == sessionId || isEndedSession(newSessionId)) {
            return false;
        }
        expiredSessionId = 0;
        endSession();
        sessionId = newSessionId;
        emit(new EntityEvent.SessionStarted(getSessionEpoch()));
        return true;
    }

    /**
     * Returns the claims that a login with {@code token} applies, or null if the avatar has had a newer token. A token without an
     * issue time that expires before an earlier login's may be older or newer, so it can remove roles and the party but add neither.
     */
    public @Nullable Identity findEffectiveClaims(Identity token) {
        if (token.issuedAtMs() != 0) {
            return isSuperseded(token) && !TokenTimes.isInFuture(minIssuedAtMs, token) ? null : token;
        }
        if (token.expiresAtMs() >= minExpiresAtMs) {
            return token;
        }
        Roster party = token.party().groupId() == getClaimedPartyId() ? token.party() : Roster.NONE;
        return new Identity(
                id,
                token.performer() && performer(),
                party,
                0,
                token.expiresAtMs(),
                token.roles().stream()
                        .filter(permissions.tokenRoles()::contains)
                        .toList());
    }

    /** Returns whether {@code token} has an issue time, and an earlier login's token has a later one. */
    private boolean isSuperseded(Identity token) {
        return token.issuedAtMs() != 0 && token.issuedAtMs() < minIssuedAtMs;
    }

    /** Returns the group that remains after a login whose token names no party. */
    public Roster getRosterWithoutParty() {
        return groupId() == getClaimedPartyId() ? Roster.NONE : roster;
    }

    /** Format 2 stored no claims, so the party of an avatar that has had no token since counts as claimed. */
    long getClaimedPartyId() {
        return minIssuedAtMs == 0 && groupId() <= Ids.MAX_STUDIO_ID ? groupId() : claimedParty.groupId();
    }

    /** Returns whether the avatar's party can stem from a token of format 2, from which no login of format 3 withdrew. */
    boolean mayHaveUnrecordedClaim() {
        return minExpiresAtMs == NO_EXPIRY_MS
                && groupId() != 0
                && groupId() <= Ids.MAX_STUDIO_ID
                && groupId() != getClaimedPartyId();
    }

    /** Makes every token without an issue time that has logged in before {@code token} a possible replay. */
    void recordExpiry(Identity token) {
        minExpiresAtMs = token.issuedAtMs() == 0 && token.expiresAtMs() >= minExpiresAtMs
                ? token.expiresAtMs()
                : Math.max(minExpiresAtMs, token.expiresAtMs()) + 1;
    }

    /** Takes the roles from {@code token}, which supersedes the tokens of earlier logins. */
    void acceptToken(Identity token) {
        minIssuedAtMs = token.issuedAtMs() != 0 ? token.issuedAtMs() : minIssuedAtMs + 1;
        setPermissions(permissions.withTokenRoles(token.roles()), token.performer());
    }

    public Permissions getPermissions() {
        return permissions;
    }

    boolean hasBlocked(long avatarId) {
        return permissions.blockedIds().contains(avatarId);
    }

    public List<String> listRoles() {
        return permissions.listRoles(performer());
    }

    /** Returns the roles after a login with {@code token}. */
    public List<String> predictRoles(Identity token) {
        Identity claims = findEffectiveClaims(token);
        return claims == null
                ? listRoles()
                : permissions.withTokenRoles(claims.roles()).listRoles(claims.performer());
    }

    void setPermissions(Permissions newPermissions, boolean performer) {
        List<String> formerRoles = listRoles();
        if (newPermissions.muted() != permissions.muted()) {
            emit(new EntityEvent.MuteChanged(newPermissions.muted()));
        }
        permissions = newPermissions;
        setPerformer(performer);
        if (!listRoles().equals(formerRoles)) {
            AccessControl.invalidateRoleMask(this);
            emit(new EntityEvent.RolesChanged(listRoles()));
        }
    }

    private void setPerformer(boolean performer) {
        setFlags(PERFORMER_FLAG, performer);
    }

    /** Ends the current or the expired session for ever. The epoch grows by two, so that no resume takes this for a logout. */
    void terminateSession() {
        sessionId = sessionId == 0 ? expiredSessionId : sessionId;
        expiredSessionId = 0;
        endSession();
        fenceSession();
    }

    /** Fences the current session for ever. */
    public void endSession() {
        if (sessionId != 0) {
            if (endedSessionIds.size() == MAX_ENDED_SESSIONS) {
                endedSessionIds.removeAt(0);
            }
            endedSessionIds.addLong(sessionId);
        }
        fenceSession();
    }

    /** Ends the session by its logout. Its membership changes stay until {@link #takeSessionEnd}. */
    public void logOut() {
        List<MembershipChange> changes = membershipChanges;
        endSession();

        membershipChanges = changes;
    }

    /** Call it in the home shard, for an avatar that has returned from {@code regionId}. */
    public SessionEnd takeSessionEnd(int regionId) {
        var end = new SessionEnd(regionId, roster, getMembershipChanges());
        membershipChanges = List.of();
        return end;
    }

    private void fenceSession() {
        if (isLoggingOut()) {
            complete(pendingActions.logoutSequence, ActionStatus.OK);
            pendingActions.logoutSequence = 0;
        }
        // The actions of a restorable session are marked when the next session starts.
        if (expiredSessionId == 0) {
            pendingActions.markSessionEnded();
        }

        membershipChanges = List.of();
        sessionId = 0;
        setInt(SESSION_EPOCH, getSessionEpoch() + 1);
        if (isOnline()) {
            setFlags(SESSION_ENDED_FLAG, true);
            markChanged();
        }
        setInt(IDLE_MS, 0);
    }

    /**
     * Ends the session by the logout timeout, which allows {@link #restoreSession}. It may also log in again, since its client may still await
     * the first answer. After an abandoned login, the session that had expired before stays restorable.
     */
    public void expireSession() {
        if (hasExpiredSession()) {
            membershipChanges = List.of();
        } else {
            expiredSessionId = sessionId;
            fenceSession();
        }
    }

    public boolean hasExpiredSession() {
        return expiredSessionId != 0;
    }

    public boolean isExpiredSession(long candidateId) {
        return candidateId != 0 && candidateId == expiredSessionId;
    }

    /**
     * Gives the offline avatar back to its expired session, at that session's epoch. No log tells for how long it was away, so it gets the
     * movement budget of the logout timeout, or sometimes that of a full queue of inputs.
     */
    public void restoreSession(long restoredSessionId) {
        sessionId = restoredSessionId;
        expiredSessionId = 0;
        setInt(IDLE_MS, 0);
        setInt(SESSION_EPOCH, getSessionEpoch() - 1);
        boolean fullCredit = version() >= fullCreditVersion;
        if (fullCredit) {
            fullCreditVersion = version() + FULL_CREDIT_INTERVAL_VERSIONS;
        }
        Movements.creditOutage(this, fullCredit ? Movements.MAX_CREDITED_OUTAGE_MS : Limits.LOGOUT_TIMEOUT_MS);
    }

    /** Prepares an offline avatar for its handoff to a region. */
    public void spawn(Position position) {
        moveTo(position);
        Movements.resetBudget(this);
        if (hasExpiredSession()) {
            setInt(IDLE_MS, Limits.LOGOUT_TIMEOUT_MS - ABANDONED_LOGIN_TIMEOUT_MS);
        }
    }

    /** Records the final result of the action with {@code sequence}. */
    public void complete(long sequence, ActionStatus status) {
        results.add(sequence, status, pendingActions.removeAction(sequence));
        emit(new EntityEvent.ActionResult(sequence, status));
    }

    public PendingRulesCalls getPendingRulesCalls() {
        return pendingRulesCalls;
    }

    public void addRulesCall(RulesCall.ApplyAction call) {
        pendingRulesCalls = pendingRulesCalls.withCall(call);
    }

    /** Applies {@code outcome} to the oldest pending call. */
    public void completeRulesCall(RulesOutcome outcome, int outcomeStateVersion) {
        long sequence = pendingRulesCalls.calls().getFirst().actor().sequence();
        pendingRulesCalls = pendingRulesCalls.withoutFirstCall();
        if (outcome.kind() == RulesOutcome.Kind.ACCEPTED) {
            setCustomState(outcome.state(), outcomeStateVersion);
        }
        complete(
                sequence,
                outcome.kind() == RulesOutcome.Kind.ACCEPTED ? ActionStatus.OK : ActionStatus.REJECTED_BY_RULES);
    }

    public VersionedState getVersionedState() {
        return new VersionedState(customState, stateVersion);
    }

    public void setCustomState(byte[] state, int newStateVersion) {
        stateVersion = newStateVersion;
        if (!Arrays.equals(state, customState)) {
            customState = state;
            emit(new EntityEvent.CustomStateChanged(state));
        }
    }

    /** Returns the items that it has destroyed. No client needs their events, since the session ends with this version. */
    List<Long> eraseContents() {
        while (!pendingRulesCalls.calls().isEmpty()) {
            completeRulesCall(RulesOutcome.REJECTED, stateVersion);
        }
        setCustomState(new byte[0], 0);
        invitations = Invitations.NONE;
        if (!isOnline()) {
            moveTo(new Position(0, 0, 0));
        }
        List<Long> destroyedIds = listItemIds();
        itemIds.clear();
        return destroyedIds;
    }

    public List<Long> listItemIds() {
        return List.copyOf(itemIds);
    }

    /** Each unanswered pickup and each own offer reserves room for the item that its result can bring. */
    boolean isInventoryFull() {
        long reservedCount = pendingActions.countPickups()
                + trades.stream().filter(open -> open.trade.offererId() == id).count();
        return itemIds.size() + reservedCount >= Limits.MAX_INVENTORY_SIZE;
    }

    /** Adds the item, unless {@code itemId} is 0. */
    public void addItem(long itemId) {
        if (itemId != 0) {
            itemIds.addLong(itemId);
            emit(new EntityEvent.ItemAdded(itemId));
        }
    }

    /** Adds the item, or returns false if the inventory has {@link Limits#MAX_GRANTED_INVENTORY_SIZE} items. */
    boolean tryAddGrantedItem(long itemId) {
        boolean fits = itemIds.size() < Limits.MAX_GRANTED_INVENTORY_SIZE;
        if (fits) {
            addItem(itemId);
        }
        return fits;
    }

    /** Removes the item, or returns false if the inventory lacks it. */
    public boolean removeItem(long itemId) {
        if (!itemIds.removeLong(itemId)) {
            return false;
        }
        emit(new EntityEvent.ItemRemoved(itemId));
        return true;
    }

    public AvatarState getState() {
        return new AvatarState(
                id,
                version(),
                lastInputSequence(),
                new Position(x(), y(), z()),
                heading(),
                roster,
                listItemIds(),
                trades.stream()
                        .filter(open -> open.announced)
                        .map(open -> open.trade)
                        .toList(),
                results.list(),
                customState,
                listRoles(),
                permissions.blockedIds(),
                permissions.muted());
    }

    @Override
    void writeDetails(ByteWriter writer) {
        writer.writeVarint(sessionId);
        writer.writeVarint(getSessionEpoch());
        boolean hasClaims = minIssuedAtMs != 0;
        boolean hasPermissions = !permissions.equals(Permissions.NONE);
        writer.writeVarint((performer() ? IS_PERFORMER_FLAG : 0)
                | (hasClaims ? HAS_CLAIMS_FLAG : 0)
                | (minExpiresAtMs != NO_EXPIRY_MS ? HAS_EXPIRY_FLAG : 0)
                | (pendingRulesCalls.runs().isEmpty() ? 0 : HAS_RULES_CALLS_FLAG)
                | (fullCreditVersion == 0 ? 0 : HAS_FULL_CREDIT_VERSION_FLAG)
                | (invitations.isEmpty() ? 0 : HAS_INVITATIONS_FLAG)
                | (hasPermissions ? HAS_PERMISSIONS_FLAG : 0)
                | (stateVersion == 0 ? 0 : HAS_STATE_VERSION_FLAG)
                | (commandHistory.count() == 0 ? 0 : HAS_COMMAND_HISTORY_FLAG)
                | (getInt(CHAT_DEBT_MS) == 0 ? 0 : HAS_CHAT_DEBT_FLAG)
                | (membershipChanges.isEmpty() ? 0 : HAS_MEMBERSHIP_CHANGES_FLAG)
                | (pendingActions.isEmpty() ? 0 : HAS_PENDING_ACTIONS_FLAG));
        if (hasClaims) {
            writer.writeVarint(minIssuedAtMs);
            ROSTER_CODEC.write(writer, claimedParty);
        }
        if (minExpiresAtMs != NO_EXPIRY_MS) {
            writer.writeVarint(minExpiresAtMs);
        }
        if (fullCreditVersion != 0) {
            writer.writeVarint(fullCreditVersion);
        }
        if (!invitations.isEmpty()) {
            invitations.write(writer);
        }
        if (!pendingActions.isEmpty()) {
            pendingActions.write(writer);
        }
        if (!membershipChanges.isEmpty()) {
            writer.writeVarint(membershipChanges.size());
            membershipChanges.forEach(change -> CHANGE_CODEC.write(writer, change));
        }
        if (!pendingRulesCalls.runs().isEmpty()) {
            PendingRulesCalls.CODEC.write(writer, pendingRulesCalls);
        }
        if (hasPermissions) {
            Permissions.CODEC.write(writer, permissions);
        }
        if (commandHistory.count() != 0) {
            CommandHistory.CODEC.write(writer, commandHistory);
        }
        if (getInt(CHAT_DEBT_MS) != 0) {
            writer.writeVarint(getInt(CHAT_DEBT_MS));
        }
        if (stateVersion != 0) {
            writer.writeVarint(stateVersion);
        }
        writer.writeBytes(customState);
        LongLists.write(writer, itemIds);
        LongLists.write(writer, endedSessionIds);
        results.write(writer);
        ROSTER_CODEC.write(writer, roster);
        ROSTER_CODEC.write(writer, pendingRoster);
        writer.writeVarint(trades.size());
        for (OpenTrade open : trades) {
            TRADE_CODEC.write(writer, open.trade);
            writer.writeSigned(open.announced ? open.remainingMs : UNANNOUNCED_MS);
            writer.writeVarint(open.trade.receiverId() == id ? open.offererRegionId : open.cancelSequence);
        }
        writer.writeVarint((pendingTeleport == null ? 0 : HAS_TELEPORT_FLAG)
                | (memberSearch == null ? 0 : HAS_SEARCH_FLAG)
                | (chatOutbox.isEmpty() ? 0 : HAS_CHAT_OUTBOX_FLAG)
                | (expiredSessionId == 0 ? 0 : HAS_EXPIRED_SESSION_FLAG));
        if (!chatOutbox.isEmpty()) {
            ChatOutbox.CODEC.write(writer, chatOutbox);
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
        setInt(SESSION_EPOCH, (int) reader.readVarint());
        long flags = reader.readVarint();
        setPerformer((flags & IS_PERFORMER_FLAG) != 0);
        if ((flags & HAS_CLAIMS_FLAG) != 0) {
            minIssuedAtMs = reader.readVarint();
            claimedParty = ROSTER_CODEC.read(reader);
        }
        if ((flags & HAS_EXPIRY_FLAG) != 0) {
            minExpiresAtMs = reader.readVarint();
        }
        if ((flags & HAS_FULL_CREDIT_VERSION_FLAG) != 0) {
            fullCreditVersion = reader.readVarint();
        }
        if ((flags & HAS_INVITATIONS_FLAG) != 0) {
            invitations = Invitations.read(reader);
        }
        if ((flags & HAS_PENDING_ACTIONS_FLAG) != 0) {
            pendingActions.read(reader);
        }
        if ((flags & HAS_MEMBERSHIP_CHANGES_FLAG) != 0) {
            membershipChanges = Stream.generate(() -> CHANGE_CODEC.read(reader))
                    .limit(reader.readLength())
                    .toList();
        }
        if ((flags & HAS_RULES_CALLS_FLAG) != 0) {
            pendingRulesCalls = PendingRulesCalls.CODEC.read(reader);
        }
        permissions = (flags & HAS_PERMISSIONS_FLAG) != 0 ? Permissions.CODEC.read(reader) : Permissions.NONE;
        commandHistory =
                (flags & HAS_COMMAND_HISTORY_FLAG) != 0 ? CommandHistory.CODEC.read(reader) : CommandHistory.NONE;
        setInt(CHAT_DEBT_MS, (flags & HAS_CHAT_DEBT_FLAG) != 0 ? (int) reader.readVarint() : 0);
        stateVersion = (flags & HAS_STATE_VERSION_FLAG) != 0 ? (int) reader.readVarint() : 0;
        customState = reader.readBytes();
        LongLists.read(reader, itemIds);
        LongLists.read(reader, endedSessionIds);
        results.read(reader);
        setRoster(readRoster(reader));
        pendingRoster = readRoster(reader);
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Trade trade = TRADE_CODEC.read(reader);
            int remainingMs = reader.readSignedInt();
            var open = new OpenTrade(trade, remainingMs != UNANNOUNCED_MS);
            if (open.announced) {
                open.remainingMs = remainingMs;
            }
            if (trade.receiverId() == id) {
                open.offererRegionId = (int) reader.readVarint();
            } else {
                open.cancelSequence = reader.readVarint();
            }
            addTrade(open);
        }
        long teleportFlags = reader.readVarint();
        if ((teleportFlags & HAS_CHAT_OUTBOX_FLAG) != 0) {
            chatOutbox = ChatOutbox.CODEC.read(reader);
        }
        expiredSessionId = (teleportFlags & HAS_EXPIRED_SESSION_FLAG) != 0 ? reader.readVarint() : 0;
        pendingTeleport = (teleportFlags & HAS_TELEPORT_FLAG) != 0 ? TELEPORT_CODEC.read(reader) : null;
        memberSearch = (teleportFlags & HAS_SEARCH_FLAG) != 0 ? SEARCH_CODEC.read(reader) : null;
    }

    /** Shares the objects of an equal roster. The group is usually the claimed party, and is most of an avatar's memory. */
    private Roster readRoster(ByteReader reader) {
        Roster stored = ROSTER_CODEC.read(reader);
        if (stored.equals(Roster.NONE)) {
            return Roster.NONE;
        }
        return stored.memberIds().equals(claimedParty.memberIds())
                ? new Roster(stored.groupId(), stored.version(), claimedParty.memberIds())
                : stored;
    }
}

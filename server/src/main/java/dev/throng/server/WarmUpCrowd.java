package dev.throng.server;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WarmUp}'s clients. Each logs in, plays for about 2 s and logs out, and another takes its slot, so a slow JVM gets fewer
 * logins a second. The crowd grows with each party that leaves, up to its limit. They all run on one thread.
 */
final class WarmUpCrowd {
    private static final List<Integer> PARTY_SIZES = List.of(1, 4, 2, 1, 6, 2, 4, 1, 12, 2, 1, 4);
    private static final int ROUND_COUNT = 2;

    static final int INITIAL_AVATAR_COUNT =
            ROUND_COUNT * PARTY_SIZES.stream().mapToInt(Integer::intValue).sum();

    private static final int MIN_INPUT_COUNT = 20;
    private static final int MAX_INPUT_COUNT = 60;
    private static final int MAX_STEP = 20;
    private static final int VOICE_FRAME_BYTES = 60;

    /** In centimetres. The second venue has other owners, and each is wide enough for both tiers of a view. */
    private static final List<Integer> VENUE_COORDINATES = List.of(100_000, 4_000_000);

    private static final int VENUE_SIZE = 4_000;

    private final ClientLoop loop;
    private final List<String> addresses;
    private final JwtTokens tokens;
    private final SplittableRandom random = new SplittableRandom(1);
    private final AtomicInteger logoutCount = new AtomicInteger();
    private final CompletableFuture<Void> firstLogin = new CompletableFuture<>();
    private long nextAvatarId = 1;
    private int freeSlotCount;

    /** The members of one party, which log in again once, and then give way to new avatars. */
    private final class Party {
        final List<Long> memberIds;
        int activeCount;
        boolean returning;

        Party(int size) {
            memberIds =
                    LongStream.range(nextAvatarId, nextAvatarId + size).boxed().toList();
            nextAvatarId += size;
        }

        void logIn() {
            Roster roster = memberIds.size() == 1 ? Roster.NONE : new Roster(memberIds.getFirst(), 0, memberIds);
            Position spawn = choosePosition(0);
            activeCount = memberIds.size();
            for (long avatarId : memberIds) {
                String token =
                        tokens.issueToken(new Identity(avatarId, avatarId % 100 == 0, roster), Duration.ofHours(1));
                new Player(this, new LoginOptions(addresses, () -> token, spawn));
            }
        }

        void onMemberClosed() {
            if (--activeCount == 0) {
                returning = !returning;
                Party next = returning ? this : new Party(memberIds.size());
                loop.schedule(loop.nanoTime() + Limits.TICK_NS, next::logIn);
                if (memberIds.size() <= freeSlotCount) {
                    freeSlotCount -= memberIds.size();
                    new Party(memberIds.size()).logIn();
                }
            }
        }
    }

    private final class Player implements ClientListener {
        private final Party party;
        private final ThrongClient client;
        private final boolean speaking = random.nextInt(8) == 0;
        private final int dx = random.nextInt(-MAX_STEP, MAX_STEP + 1);
        private final int dy = random.nextInt(-MAX_STEP, MAX_STEP + 1);
        private int remainingInputCount = random.nextInt(MIN_INPUT_COUNT, MAX_INPUT_COUNT);

        Player(Party party, LoginOptions options) {
            this.party = party;
            client = loop.login(options, this);
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            firstLogin.complete(null);
            loop.schedule(loop.nanoTime() + random.nextLong(Limits.TICK_NS), this::sendInput);
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            remainingInputCount = 0;
            if (reason == CloseReason.LOGGED_OUT) {
                logoutCount.incrementAndGet();
            }
            party.onMemberClosed();
        }

        private void sendInput() {
            if (remainingInputCount == 0) {
                return;
            }

            loop.schedule(loop.nanoTime() + Limits.TICK_NS, this::sendInput);
            if (client.canSendAction() && client.getState() instanceof AvatarState state) {
                Action action = --remainingInputCount == 0 ? new Action.Logout() : chooseAction(state);
                client.sendInput(new Input(dx, dy, 0, random.nextInt(256), action));
                if (speaking) {
                    client.sendVoice(new byte[VOICE_FRAME_BYTES]);
                }
                if (random.nextInt(400) == 0) {
                    client.reconnect(0);
                }
            }
        }

        private @Nullable Action chooseAction(AvatarState state) {
            return switch (random.nextInt(100)) {
                case 0, 1 -> new Action.Emote(1);
                case 2, 3 -> new Action.Chat(random.nextBoolean(), "warm-up");
                case 4 ->
                    random.nextInt(4) == 0
                            ? new Action.Teleport(choosePosition(random.nextInt(2)), random.nextBoolean())
                            : null;
                case 5 ->
                    state.itemIds().isEmpty()
                            ? null
                            : new Action.Drop(state.itemIds().getFirst());
                case 6, 7, 8 -> chooseInteraction(state);
                default -> null;
            };
        }

        private @Nullable Action chooseInteraction(AvatarState state) {
            List<? extends EntityView> entities = new ArrayList<>(client.getEntities());
            if (entities.isEmpty()) {
                return null;
            }

            EntityView target = entities.get(random.nextInt(entities.size()));
            if (target.itemId() != 0) {
                return new Action.Pickup(target.id());
            }
            return state.itemIds().isEmpty() || random.nextBoolean()
                    ? new Action.Push(target.id(), dx, dy)
                    : new Action.OfferTrade(target.id(), state.itemIds().getFirst(), 0);
        }
    }

    WarmUpCrowd(ClientLoop loop, List<String> addresses, JwtTokens tokens, int maxAvatarCount) {
        this.freeSlotCount = maxAvatarCount - INITIAL_AVATAR_COUNT;
        this.loop = loop;
        this.addresses = addresses;
        this.tokens = tokens;
    }

    /** Starts one party per tick. The result completes with the first login. Any thread may call it. */
    CompletableFuture<Void> start() {
        long startNs = loop.nanoTime();
        for (int index = 0; index < ROUND_COUNT * PARTY_SIZES.size(); index++) {
            int size = PARTY_SIZES.get(index % PARTY_SIZES.size());
            loop.schedule(startNs + index * Limits.TICK_NS, () -> new Party(size).logIn());
        }
        return firstLogin;
    }

    /** Returns the sessions that have run from their login to their logout. Any thread may call it. */
    int getLogoutCount() {
        return logoutCount.get();
    }

    private Position choosePosition(int venueIndex) {
        int origin = VENUE_COORDINATES.get(venueIndex);
        return new Position(origin + random.nextInt(VENUE_SIZE), origin + random.nextInt(VENUE_SIZE), 0);
    }
}

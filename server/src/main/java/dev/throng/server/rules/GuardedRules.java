package dev.throng.server.rules;

import dev.throng.rules.GameRules;
import dev.throng.world.entity.SharedObject;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs each call of a studio's rules under a {@link RulesBudget}, and lets none of the studio's exceptions out. */
final class GuardedRules implements GameRules {
    private static final int MAX_DESCRIPTION_LENGTH = 4096;

    private final GameRules rules;
    private final ClassLoader contextLoader;

    GuardedRules(GameRules rules, ClassLoader contextLoader) {
        this.rules = rules;
        this.contextLoader = contextLoader;
    }

    @Override
    public byte[] createState(long avatarId) {
        return runGuarded(() -> rules.createState(avatarId));
    }

    @Override
    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        return runGuarded(() -> rules.applyAction(actor, payload));
    }

    @Override
    public Optional<Outcome> useObject(SharedObject object, Use use) {
        return runGuarded(() -> rules.useObject(object, use));
    }

    @Override
    public Optional<Outcome> handleTimer(SharedObject object) {
        return runGuarded(() -> rules.handleTimer(object));
    }

    @Override
    public int getStateVersion() {
        return runGuarded(rules::getStateVersion);
    }

    @Override
    public byte[] convertAvatarState(byte[] state, int fromVersion, int toVersion) {
        return runGuarded(() -> rules.convertAvatarState(state, fromVersion, toVersion));
    }

    @Override
    public byte[] convertObjectState(byte[] state, int fromVersion, int toVersion) {
        return runGuarded(() -> rules.convertObjectState(state, fromVersion, toVersion));
    }

    private <T> T runGuarded(Supplier<T> call) {
        return runCall(contextLoader, RulesBudget.MAX_STEPS, call);
    }

    /** Throws a {@link Failure} for every failure but an exhausted heap, which is no property of the call. */
    static <T> T runCall(ClassLoader loader, long maxSteps, Supplier<T> call) {
        Thread thread = Thread.currentThread();
        ClassLoader previousLoader = thread.getContextClassLoader();
        thread.setContextClassLoader(loader);
        try {
            return RulesBudget.runCall(maxSteps, call);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            throw new Failure(e);
        } finally {
            thread.setContextClassLoader(previousLoader);
        }
    }

    /** Has a studio's exception as text, since the methods of that exception are the studio's code and can fail too. */
    static final class Failure extends RuntimeException {
        private final transient Throwable thrown;

        private Failure(Throwable thrown) {
            super(null, null, false, false);
            this.thrown = thrown;
        }

        boolean isLimitExceeded() {
            return thrown instanceof RulesBudget.LimitError || thrown instanceof StackOverflowError;
        }

        @Override
        public String getMessage() {
            try {
                String text = RulesBudget.runCall(RulesBudget.MAX_STEPS, () -> {
                    var writer = new StringWriter();
                    thrown.printStackTrace(new PrintWriter(writer));
                    return writer.toString();
                });
                return text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_LENGTH));
            } catch (Throwable e) {
                return "%s, whose description failed with %s"
                        .formatted(thrown.getClass().getName(), e.getClass().getName());
            }
        }
    }
}

package dev.throng.server.rules;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps and the stack that one call of the rules may use. Both are counted from the bytecode, so most runaway calls
 * end within milliseconds, and their process survives. The public methods are for the code that {@link MethodInstrumenter} inserts.
 */
public final class RulesBudget {
    /** The stack of a thread that runs rules. It holds {@link #MAX_STACK_SLOTS}, with the JDK's frames between them. */
    public static final long THREAD_STACK_BYTES = 128L << 20;

    static final long MAX_STEPS = 5_000_000;
    static final int MAX_STACK_SLOTS = 250_000;
    static final long MAX_INITIALIZER_STEPS = 100 * MAX_STEPS;
    private static final int COMPARISON_STEPS_FACTOR = 4;
    private static final int ALLOCATED_BYTES_PER_STEP = 2;
    private static final int CATCH_STEPS = 2_000;

    /** A chain of causes can be a cycle. */
    private static final int MAX_CAUSE_COUNT = 16;

    private static final ThreadLocal<@Nullable RulesBudget> CURRENT = new ThreadLocal<>();

    private final @Nullable RulesBudget outer = CURRENT.get();
    private final long maxSteps;
    private long remainingSteps;
    private long remainingComparisonSteps;
    private int stackSlots;
    /** The used stack below the outermost running comparison, if there is one. */
    private int comparisonBaseSlots = Integer.MAX_VALUE;
    /** Ends the call, whatever the rules catch. */
    private @Nullable Error failure;

    /** Ends a call that has exceeded a limit. */
    static final class LimitError extends Error {
        private LimitError(String reason) {
            super(reason);
        }
    }

    private RulesBudget(long maxSteps) {
        this.maxSteps = maxSteps;
        remainingSteps = maxSteps;
        remainingComparisonSteps = COMPARISON_STEPS_FACTOR * maxSteps;
    }

    /** Runs {@code call} with a new budget. */
    static <T> T runCall(long maxSteps, Supplier<T> call) {
        RulesBudget budget = startBudget(maxSteps);
        try {
            T result = call.get();
            budget.rethrowFailure();
            return result;
        } catch (Throwable e) {
            // Such as the JVM's exception for a monitor that the skipped handler did not release, or reflection's
            // checked wrapper.
            budget.recordFailure(e);
            budget.rethrowFailure();
            throw e;
        } finally {
            CURRENT.set(budget.outer);
        }
    }

    public static RulesBudget getCurrent() {
        RulesBudget budget = CURRENT.get();
        if (budget == null) {
            throw new IllegalStateException("game rules must not run on a thread of their own");
        }
        return budget;
    }

    /** A class is initialized in different calls on different replicas, so its initializer has its own budget. */
    public static RulesBudget enterInitializer() {
        return startBudget(MAX_INITIALIZER_STEPS);
    }

    public void leaveInitializer() {
        CURRENT.set(outer);
    }

    /** Returns the type of error that each later use of the class gets too. An exceeded limit also ends the call that uses the class. */
    public static Throwable failInitializer(Throwable cause, RulesBudget budget) {
        budget.leaveInitializer();
        budget.recordFailure(cause);
        if (budget.failure == null) {
            return new NoClassDefFoundError("a static initializer failed").initCause(cause);
        }
        if (budget.outer != null) {
            budget.outer.failure = budget.failure;
        }
        if (Thread.currentThread().getContextClassLoader() instanceof RulesClassLoader loader) {
            loader.initializerAborted = true;
        }
        return budget.failure;
    }

    /** Returns the used stack, including the new frame. */
    public int enterMethod(int frameSlots, int steps) {
        stackSlots += frameSlots;
        chargeSteps(steps);
        if (stackSlots > MAX_STACK_SLOTS) {
            throw abortCall("the call exceeded maxStackSlots=" + MAX_STACK_SLOTS);
        }
        return stackSlots;
    }

    /**
     * As {@link #enterMethod}, for a method that the JDK calls more often on some JVMs than on others, such as
     * {@code equals} after a collision of identity hashes. Those steps have their own, larger limit.
     */
    public int enterComparison(int frameSlots, int steps) {
        comparisonBaseSlots = Math.min(comparisonBaseSlots, stackSlots);
        return enterMethod(frameSlots, steps);
    }

    public void leaveMethod(int frameSlots) {
        unwindStack(stackSlots - frameSlots);
    }

    /** Precedes each exception handler. {@code frameStackSlots} is what {@link #enterMethod} gave the handler's method. */
    public static void onCatch(Throwable caught, RulesBudget budget, int frameStackSlots, int steps) {
        budget.recordFailure(caught);
        budget.rethrowFailure();
        budget.unwindStack(frameStackSlots);
        budget.chargeSteps(CATCH_STEPS + steps);
    }

    public void chargeSteps(int steps) {
        if (stackSlots > comparisonBaseSlots) {
            remainingComparisonSteps -= steps;
        } else {
            remainingSteps -= steps;
        }
        if ((remainingSteps | remainingComparisonSteps) < 0) {
            throw abortCall("the call exceeded maxSteps=" + maxSteps);
        }
    }

    /** Returns the length of an array. A negative one costs nothing, since the allocation fails. */
    public static int chargeArray(int length, RulesBudget budget, int elementBytes) {
        budget.chargeAllocation((double) length * elementBytes);
        return length;
    }

    /** Charges one level of a multidimensional array, and returns the number of its elements. */
    public static double chargeDimension(double arrayCount, int length, RulesBudget budget, int elementBytes) {
        double elementCount = arrayCount * Math.max(0, length);
        budget.chargeAllocation(elementCount * elementBytes);
        return elementCount;
    }

    public void rejectMethod(String methodName) {
        throw abortCall("game rules must not call " + methodName);
    }

    /** Takes a {@code double}, since a product of sizes can overflow a {@code long}. */
    void chargeAllocation(double byteCount) {
        chargeSteps((int) Math.max(0, byteCount / ALLOCATED_BYTES_PER_STEP));
    }

    private static RulesBudget startBudget(long maxSteps) {
        var budget = new RulesBudget(maxSteps);
        CURRENT.set(budget);
        return budget;
    }

    private void unwindStack(int remainingSlots) {
        stackSlots = remainingSlots;
        if (stackSlots <= comparisonBaseSlots) {
            comparisonBaseSlots = Integer.MAX_VALUE;
        }
    }

    /** Makes {@code thrown} end the call if it stands for an exceeded limit. */
    private void recordFailure(Throwable thrown) {
        Optional<Throwable> exhaustion = streamCauses(thrown)
                .filter(cause -> cause instanceof StackOverflowError || cause instanceof OutOfMemoryError)
                .findFirst();
        if (exhaustion.isPresent()) {
            failure = (Error) exhaustion.get();
        } else if (failure == null && mayStemFromAbortedInitializer(thrown)) {
            failure = new LimitError(
                    "the call uses a class that failed to initialize, and a static initializer has exceeded a limit");
        }
    }

    /** The JVM runs an initializer only once, and throws the same error at later uses of the class whatever made it fail. */
    private static boolean mayStemFromAbortedInitializer(Throwable thrown) {
        return Thread.currentThread().getContextClassLoader() instanceof RulesClassLoader loader
                && loader.initializerAborted
                && streamCauses(thrown)
                        .anyMatch(cause -> cause.getClass() == NoClassDefFoundError.class
                                && cause.getCause() instanceof ExceptionInInitializerError);
    }

    /** ServiceLoader and reflection wrap errors. The chain ends at a class of the studio, whose getCause is its own code. */
    private static Stream<Throwable> streamCauses(Throwable thrown) {
        return Stream.iterate(
                        thrown,
                        Objects::nonNull,
                        cause -> cause.getClass().getClassLoader() == null ? cause.getCause() : null)
                .limit(MAX_CAUSE_COUNT);
    }

    private Error abortCall(String reason) {
        if (failure == null) {
            failure = new LimitError(reason);
        }
        return failure;
    }

    private void rethrowFailure() {
        if (failure != null) {
            throw failure;
        }
    }
}

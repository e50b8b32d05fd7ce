package dev.throng.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error: a node as JSON lines from level INFO, and other commands as text from level WARN. The
 * variables {@code THRONG_LOG_LEVEL} and {@code THRONG_LOG_FORMAT} override both.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    /** The system property that marks a node process. It must be set before the first logger is created. */
    static final String NODE_PROPERTY = "throng.node";

    private static final int QUEUE_SIZE = 4096;

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        boolean node = Boolean.getBoolean(NODE_PROPERTY);
        String format = System.getenv().getOrDefault("THRONG_LOG_FORMAT", node ? "json" : "text");
        Encoder<ILoggingEvent> encoder = format.equals("json") ? createJsonEncoder() : createTextEncoder();
        encoder.setContext(context);
        encoder.start();
        var console = new ConsoleAppender<ILoggingEvent>();
        console.setContext(context);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.start();

        Level level = Level.toLevel(System.getenv("THRONG_LOG_LEVEL"), node ? Level.INFO : Level.WARN);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(level);
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(node ? createQueue(context, console) : console);
        if (level.isGreaterOrEqual(Level.INFO)) {
            // These log a stack trace for every failed connection attempt. The registry logs each outage once.
            context.getLogger("org.apache.zookeeper").setLevel(Level.OFF);
            context.getLogger("org.apache.curator").setLevel(Level.OFF);
            // These two log only the exception that ends a thread.
            context.getLogger("org.apache.zookeeper.server.ZooKeeperThread").setLevel(level);
            context.getLogger("org.apache.zookeeper.server.ZooKeeperCriticalThread")
                    .setLevel(level);
        }
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Turns off the loggers under {@code name}, unless {@code THRONG_LOG_LEVEL} asks for a level. */
    public static void disableByDefault(String name) {
        if (System.getenv("THRONG_LOG_LEVEL") == null
                && LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.getLogger(name).setLevel(Level.OFF);
        }
    }

    /** Runs {@code task}, and drops the events that this process logs meanwhile, except the cause of a halt. */
    public static void runWithoutLogging(Runnable task) {
        var root = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        Level level = root.getLevel();
        root.getLoggerContext().getLogger(ServerCommand.class).setLevel(level);
        root.setLevel(Level.OFF);
        try {
            task.run();
        } finally {
            root.setLevel(level);
        }
    }

    /** Writes the queued events, waiting at most 1 s, and stops logging. */
    static void flush() {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.stop();
        }
    }

    /** A blocked standard error drops events instead of stalling a tick. */
    private static Appender<ILoggingEvent> createQueue(LoggerContext context, Appender<ILoggingEvent> target) {
        var queue = new AsyncAppender();
        queue.setContext(context);
        queue.setQueueSize(QUEUE_SIZE);
        queue.setNeverBlock(true);
        queue.addAppender(target);
        queue.start();
        return queue;
    }

    private static Encoder<ILoggingEvent> createJsonEncoder() {
        var encoder = new JsonEncoder();
        encoder.setWithSequenceNumber(false);
        encoder.setWithNanoseconds(false);
        encoder.setWithContext(false);
        encoder.setWithMDC(false);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithFormattedMessage(true);
        return encoder;
    }

    private static Encoder<ILoggingEvent> createTextEncoder() {
        var encoder = new PatternLayoutEncoder();
        encoder.setPattern("%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg %kvp%n");
        return encoder;
    }
}

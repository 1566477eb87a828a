package io.gridshed.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.server.RunningNode.ExitReason;
import io.gridshed.server.node.FatalErrors;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** How a node or a connector runs in the foreground, as a picocli mixin. */
public final class ServerProcess {
    /** {@code EX_TEMPFAIL} of sysexits.h. Some supervisors restart no process that has exited with 0. */
    private static final int RESTART_EXIT_STATUS = 75;

    /** Ratis waits for its event loops to be idle, which took up to 20 s while peers kept sending. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    @Option(
            names = NodeProcesses.SUPERVISED_OPTION,
            description = "Exit when standard input closes, so that the process cannot outlive its parent.")
    private boolean isSupervised;

    /** Call this before anything starts. */
    public void installFailureHandlers() {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
        if (isSupervised) {
            Thread.ofPlatform().name("parent-monitor").daemon().start(ServerProcess::haltAtEndOfInput);
        }
    }

    /** Blocks until a signal or {@code exitReason} stops the process, whose exit then closes {@code server}. */
    public int runUntilStopped(
            AutoCloseable server, CompletableFuture<ExitReason> exitReason, MeterRegistry metrics, String description) {
        ProcessMetrics.registerMetrics(metrics);
        Logger logger = LoggerFactory.getLogger(ServerProcess.class);
        logger.info("Started {}", description);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server, logger), "shutdown"));
        return switch (exitReason.join()) {
            case RESTART -> {
                logger.info("Exiting for a restart");
                yield RESTART_EXIT_STATUS;
            }
            case REMOVAL -> {
                logger.info("Exiting, because the topology no longer lists this process");
                yield ExitStatus.INVALID_INPUT;
            }
        };
    }

    /** Stopping early is safe: everything acknowledged is on disk, and every start recovers as after a crash. */
    private static void stopServer(AutoCloseable server, Logger logger) {
        Uninterruptibles.joinUninterruptibly(
                Thread.ofPlatform().name("close").start(() -> closeServer(server, logger)), CLOSE_TIMEOUT);
        logger.info("Stopped");
    }

    private static void closeServer(AutoCloseable server, Logger logger) {
        try {
            server.close();
        } catch (Exception e) {
            logger.warn("The server did not stop cleanly", e);
        }
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().halt(ExitStatus.SUCCESS);
    }
}

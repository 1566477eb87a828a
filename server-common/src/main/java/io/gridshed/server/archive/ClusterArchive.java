package io.gridshed.server.archive;

import com.google.common.collect.Comparators;
import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.FileArchive;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The archives of all logs of a cluster. */
public record ClusterArchive(ObjectStore store, ClusterConfig config, ClusterSecrets secrets) {
    private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(30);

    public List<LogKind> listLogs(String site) {
        return LogKind.getKinds(config.getVoters(site).getFirst());
    }

    public LogArchive openLog(String site, LogKind log) {
        return new LogArchive(store, secrets.readArchiveSecrets(site), site, log.getLogName());
    }

    /** Opens the history that a restore of the log would use. */
    public LogRestorer openRestorer(String site, LogKind log) throws IOException {
        return log == LogKind.READINGS
                ? LogRestorer.openArchive(openLog(site, log), openLog(site, LogKind.CONTROL))
                : LogRestorer.openArchive(openLog(site, log));
    }

    public FileArchive openFiles(String region) {
        return new FileArchive(store, secrets.readArchiveSecrets(region), region);
    }

    public ArchiveStatus readStatus(TimeSource clock) {
        return new ArchiveStatus(config.getSiteNames().stream()
                .flatMap(site -> listLogs(site).stream().map(log -> Map.entry(site, log)))
                .gather(Gatherers.mapConcurrent(
                        config.getSiteNames().size() * 2, log -> readLogStatus(log.getKey(), log.getValue(), clock)))
                .toList());
    }

    /** The route reads the configuration for each request, because a region or a cell can be added while the node runs. */
    public static Route createStatusRoute(ObjectStore store, NodeContext context, TimeSource clock) {
        return Route.defineRoute(
                        "GET",
                        ArchiveStatus.PATH,
                        Permission.READ_MONITORING,
                        "Show what the archive holds of each log")
                .respondWithJson(
                        ArchiveStatus.class,
                        _ -> new ClusterArchive(store, context.config(), context.secrets()).readStatus(clock));
    }

    private ArchiveStatus.Log readLogStatus(String site, LogKind log, TimeSource clock) {
        try {
            Instant storedAt = new LogArchive(store, List.of(), site, log.getLogName())
                    .findLastWriteTime()
                    .orElse(null);
            if (storedAt == null) {
                return describeFailure(site, log, ArchiveStatus.State.EMPTY, null);
            }
            if (!hasSecrets(site)) {
                return new ArchiveStatus.Log(
                        site, log.getLogName(), classifyAge(storedAt, clock), storedAt, null, null, null, null);
            }
            ArchiveHead head = openLog(site, log).readHead();
            // The writer's clock can be ahead, and a copy of the archive has later objects.
            Instant writtenAt = Comparators.min(Instant.ofEpochMilli(head.getTimeMillis()), storedAt);
            return new ArchiveStatus.Log(
                    site,
                    log.getLogName(),
                    classifyAge(writtenAt, clock),
                    writtenAt,
                    head.getPosition().getIndex(),
                    Instant.ofEpochMilli(head.getSnapshotMillis()),
                    head.getGeneration(),
                    null);
        } catch (DamagedArchiveException e) {
            return describeFailure(site, log, ArchiveStatus.State.DAMAGED, e.getMessage());
        } catch (IOException e) {
            return describeFailure(site, log, ArchiveStatus.State.UNREACHABLE, e.toString());
        }
    }

    /** A node's bundle has only those of its own site. */
    private boolean hasSecrets(String site) {
        try {
            return !secrets.readArchiveSecrets(site).isEmpty();
        } catch (InvalidInputException _) {
            return false;
        }
    }

    private static ArchiveStatus.State classifyAge(Instant writtenAt, TimeSource clock) {
        return clock.getEpochMillis() - writtenAt.toEpochMilli() <= MAX_CURRENT_AGE.toMillis()
                ? ArchiveStatus.State.CURRENT
                : ArchiveStatus.State.STALE;
    }

    private static ArchiveStatus.Log describeFailure(
            String site, LogKind log, ArchiveStatus.State state, @Nullable String detail) {
        return new ArchiveStatus.Log(site, log.getLogName(), state, null, null, null, null, detail);
    }
}

package io.gridshed.server.archive;

import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.core.time.TimeSource;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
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

    /** @param verifiesObjects whether to read and authenticate every object that a restore needs */
    public ArchiveStatus readStatus(TimeSource clock, boolean verifiesObjects) {
        return new ArchiveStatus(config.getSiteNames().stream()
                .flatMap(site -> listLogs(site).stream().map(log -> Map.entry(site, log)))
                .gather(Gatherers.mapConcurrent(
                        config.getSiteNames().size() * 2,
                        log -> readLogStatus(log.getKey(), log.getValue(), clock, verifiesObjects)))
                .toList());
    }

    public Route createStatusRoute(TimeSource clock) {
        return Route.defineRoute(
                        "GET",
                        ArchiveStatus.PATH,
                        Permission.READ_MONITORING,
                        "Show what the archive holds of each log")
                .respondWithJson(ArchiveStatus.class, _ -> readStatus(clock, /* verifiesObjects= */ false));
    }

    private ArchiveStatus.Log readLogStatus(String site, LogKind log, TimeSource clock, boolean verifiesObjects) {
        LogArchive archive = openLog(site, log);
        try {
            ArchiveHead head = archive.readHead();
            if (head.getSequence() == 0) {
                return describeFailure(site, log, ArchiveStatus.State.EMPTY, null);
            }
            boolean isCurrent = clock.getEpochMillis() - head.getTimeMillis() <= MAX_CURRENT_AGE.toMillis();
            if (verifiesObjects) {
                LogRestorer.openArchive(archive).verifyArchive();
            }
            return new ArchiveStatus.Log(
                    site,
                    log.getLogName(),
                    isCurrent ? ArchiveStatus.State.CURRENT : ArchiveStatus.State.STALE,
                    Instant.ofEpochMilli(head.getTimeMillis()),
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

    private static ArchiveStatus.Log describeFailure(
            String site, LogKind log, ArchiveStatus.State state, @Nullable String detail) {
        return new ArchiveStatus.Log(site, log.getLogName(), state, null, null, null, null, detail);
    }
}

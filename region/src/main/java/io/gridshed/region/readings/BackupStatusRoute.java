package io.gridshed.region.readings;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.operator.BackupStatus;
import io.gridshed.core.readings.ReadingOutbox;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.http.Route;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Answers {@link BackupStatus#PATH} on a voter. */
record BackupStatusRoute(ReplicatedLog log, ReadingOutbox outbox, Supplier<Optional<Instant>> findUnreachedSince) {
    Route createRoute() {
        return Route.defineRoute(
                        "GET", BackupStatus.PATH, Permission.ADMINISTER, "Read what a backup needs besides snapshots")
                .respondWithJson(BackupStatus.class, _ -> readStatus());
    }

    private BackupStatus readStatus() {
        log.readBarrier().join();
        Map<String, Long> oldestIndexes = new TreeMap<>();
        outbox.listBatches()
                .forEach(batch -> oldestIndexes.putIfAbsent(batch.getDestinationRegion(), batch.getLogIndex()));
        return new BackupStatus(
                log.getStatus().appliedIndex(),
                oldestIndexes,
                findUnreachedSince.get().orElse(null));
    }
}

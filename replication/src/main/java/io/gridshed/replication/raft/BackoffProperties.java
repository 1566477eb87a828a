package io.gridshed.replication.raft;

import io.gridshed.replication.consensus.ElectionBackoff;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Makes Ratis draw its election timeouts up to that of {@link ElectionBackoff}. The shortest timeout stays, because it
 * also sets the interval of heartbeats.
 */
final class BackoffProperties implements DivisionProperties {
    private final DivisionProperties configured;
    private final DivisionInfo info;
    private final ReplicaDirectory directory;
    private final ElectionBackoff backoff;

    private BackoffProperties(RaftServer.Division division, ReplicaDirectory directory) {
        this.directory = directory;
        configured = division.properties();
        info = division.getInfo();
        backoff = new ElectionBackoff(Duration.ofMillis(configured.maxRpcTimeoutMs()));
    }

    /** Call this before the server starts. Ratis has no interface that changes a timeout. */
    static BackoffProperties installProperties(RaftServer.Division division, ReplicaDirectory directory) {
        var properties = new BackoffProperties(division, directory);
        try {
            getField(division, "divisionProperties").set(division, properties);
            // Until its first leader or vote, Ratis would use separate, fixed timeouts.
            ((AtomicBoolean) getField(division, "firstElectionSinceStartup").get(division)).set(false);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of Ratis keeps its election timeouts in other fields", e);
        }
        return properties;
    }

    /** Call this regularly, so that the backoff sees every leader. */
    Duration updateTimeout() {
        return backoff.updateTimeout(
                info.getCurrentTerm(), info.getLeaderId() != null, directory.getVoteSyncDuration());
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return configured.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return RatisSettings.toTimeDuration(updateTimeout());
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return configured.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return configured.rpcSlownessTimeout();
    }

    private static Field getField(RaftServer.Division division, String name) throws NoSuchFieldException {
        Field field = division.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}

package io.gridshed.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.replication.LogOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Translates {@link LogOptions} into Ratis settings. */
final class RatisSettings {
    static final SizeInBytes MAX_MESSAGE_SIZE = SizeInBytes.valueOf("8MB");

    private static final int EVENT_LOOP_THREAD_COUNT = 2;
    private static final int MAX_OUTSTANDING_CHUNK_COUNT = 2;

    /** After a failed transfer, the leader waits this long for its outstanding chunks, and sends that follower nothing. */
    private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(8);

    private RatisSettings() {}

    /** Makes Ratis throw instead of calling {@code System.exit}, for example when it cannot bind its port. */
    static synchronized void disableProcessExit() {
        // The first use of ExitUtils replaces the process's handler with one that would then only log.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    static GrpcTlsConfig createTlsConfig(LogOptions options) {
        LogOptions.Tls tls = options.loadTls().get();
        return new GrpcTlsConfig(tls.keyManager(), tls.trustManager(), /* mTlsEnabled= */ true);
    }

    static RaftProperties createProperties(LogOptions options, Path storageDirectory) {
        var properties = new RaftProperties();
        configureTransport(properties, options);
        configureElections(properties, options.tuning().electionTimeout());
        configureStorage(properties, storageDirectory);
        checkState(
                !Log.unsafeFlushEnabled(properties) && !Log.asyncFlushEnabled(properties) && !Log.useMemory(properties),
                "Ratis is configured to acknowledge entries before fsync");
        return properties;
    }

    private static void configureTransport(RaftProperties properties, LogOptions options) {
        RaftConfigKeys.Rpc.setType(properties, new GuardedRpcType());
        GrpcConfigKeys.Server.setHost(properties, options.bindHost());
        GrpcConfigKeys.Server.setPort(properties, options.getLocalPeer().port());
        // Each log has its own event loops, so that bulk traffic on one cannot delay another's heartbeats.
        GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, EVENT_LOOP_THREAD_COUNT);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, EVENT_LOOP_THREAD_COUNT);
        GrpcConfigKeys.setMessageSizeMax(properties, MAX_MESSAGE_SIZE);
        GrpcConfigKeys.setFlowControlWindow(properties, MAX_MESSAGE_SIZE);
        // A follower syncs each append before it starts the next. Entries that wait at the leader share one fsync,
        // whereas each append in flight would add an fsync to the latency of every commit and read barrier.
        GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 1);
        // Ratis uses the product of these two settings as the timeout of each chunk.
        GrpcConfigKeys.Server.setInstallSnapshotRequestElementLimit(properties, MAX_OUTSTANDING_CHUNK_COUNT);
        GrpcConfigKeys.Server.setInstallSnapshotRequestTimeout(
                properties, toTimeDuration(SNAPSHOT_CHUNK_TIMEOUT.dividedBy(MAX_OUTSTANDING_CHUNK_COUNT)));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
        // The default backs off to 5 s, which delays the catch-up of a restarted follower by as much.
        Log.Appender.setRetryPolicy(properties, "1ms,10, 200ms,100000000");
        // Proposals never rely on the retry cache; see ProposalTracker.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(Duration.ofSeconds(5)));
    }

    private static void configureElections(RaftProperties properties, Duration electionTimeout) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(electionTimeout));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toTimeDuration(electionTimeout.multipliedBy(2)));
        RaftServerConfigKeys.LeaderElection.setPreVote(properties, true);
        // How long a deposed leader abstains from elections, and the JVM pause after which a leader steps down.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, toTimeDuration(Duration.ofSeconds(2)));
        // No safety property depends on the length of a pause, so a paused node rejoins instead of closing.
        RaftServerConfigKeys.setCloseThreshold(properties, toTimeDuration(Duration.ofDays(365)));
        RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(Duration.ofSeconds(30)));
    }

    private static void configureStorage(RaftProperties properties, Path storageDirectory) {
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        // Metadata entries cost a second entry and fsync per commit. FollowerAppender announces commits instead.
        Log.setLogMetadataEnabled(properties, false);
        // AppendSerializer replaces this mechanism, which is unsafe and runs on the common fork-join pool.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        // Ratis fills the cache once and keeps it full. Entries that a follower or the state machine needs next stay
        // anyway.
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("8MB"));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf("5MB"));
        Log.setPurgeGap(properties, 1);
        // StateMachineAdapter takes snapshots off the apply thread.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, false);
    }

    static TimeDuration toTimeDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}

package io.gridshed.replication.raft;

import com.google.common.base.Ticker;
import io.gridshed.replication.consensus.SlowFlushDetector;
import io.gridshed.replication.consensus.StallDetector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.RaftServer;

/** What keeps this replica from working as a leader. One thread updates it; any thread reads. */
final class ReplicaHealth {
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);

    /** Above the time that the largest entry takes. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

    /** A read barrier fails on a replica that is further behind. */
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(2);

    private final StallDetector backlogDetector = new StallDetector(BACKLOG_TIMEOUT, Ticker.systemTicker());
    private final StallDetector flushDetector = new StallDetector(FLUSH_TIMEOUT, Ticker.systemTicker());
    private final StallDetector applyDetector = new StallDetector(APPLY_TIMEOUT, Ticker.systemTicker());
    private final SlowFlushDetector slowFlushDetector = new SlowFlushDetector(Ticker.systemTicker());
    private final Map<String, BooleanSupplier> checksByName = new ConcurrentSkipListMap<>();
    /** An earlier commit index, which moves on once it is applied. */
    private long awaitedIndex = -1;

    private boolean hasApplyBacklog;
    private volatile boolean isStalled;
    private volatile boolean isDiskSlow;
    private volatile List<String> failedChecks = List.of();

    ReplicaHealth() {
        // No entry commits before the leader's own flush, and every read barrier waits for it.
        addCheck("disk", () -> !slowFlushDetector.isPersistentlySlow());
        addCheck("apply_backlog", () -> !hasApplyBacklog);
    }

    void addCheck(String name, BooleanSupplier check) {
        checksByName.put(name, check);
    }

    void updateHealth(RaftServer.Division division) {
        var log = division.getRaftLog();
        boolean isFlushStalled = flushDetector.detectStall(log.getFlushIndex(), log.getNextIndex() - 1);
        long appliedIndex = division.getStateMachine().getLastAppliedTermIndex().getIndex();
        boolean isApplyStalled = applyDetector.detectStall(appliedIndex, log.getLastCommittedIndex());
        awaitedIndex = appliedIndex >= awaitedIndex ? log.getLastCommittedIndex() : awaitedIndex;
        // A leader refuses proposals only until it has applied its term's first entry. A later backlog may come from
        // the leader's own work, and would follow a leadership transfer.
        hasApplyBacklog =
                backlogDetector.detectStall(awaitedIndex, appliedIndex < awaitedIndex ? Long.MAX_VALUE : awaitedIndex)
                        && !division.getInfo().isLeaderReady();
        isStalled = isFlushStalled || isApplyStalled;
        failedChecks = checksByName.entrySet().stream()
                .filter(entry -> !entry.getValue().getAsBoolean())
                .map(Map.Entry::getKey)
                .toList();
    }

    void sampleFlush(RaftServer.Division division) {
        var log = division.getRaftLog();
        isDiskSlow = slowFlushDetector.detectSlowFlush(log.getFlushIndex(), log.getNextIndex() - 1);
    }

    /** Returns whether writing or applying entries makes no progress. */
    boolean isStalled() {
        return isStalled;
    }

    /** Returns whether the several writes of a vote would outlast an election. */
    boolean isDiskSlow() {
        return isDiskSlow;
    }

    List<String> getFailedChecks() {
        return failedChecks;
    }
}

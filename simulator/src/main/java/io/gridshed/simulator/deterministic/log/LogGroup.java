package io.gridshed.simulator.deterministic.log;

import static java.util.Objects.requireNonNull;

import io.gridshed.archive.LogRestorer;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** One replicated log: its members' disks, their newest replicas, and the entries that any replica has applied. */
public final class LogGroup {
    final String name;
    final RunObserver observer;
    final int snapshotIntervalCount;
    final MemberList members;

    private final Path directory;
    private final Map<String, ReplicaDisk> disks = new HashMap<>();
    private final Map<String, ReplicaDisk> backups = new HashMap<>();
    private final Map<String, SimulatedLog> replicas = new LinkedHashMap<>();
    /** The members whose disk was rolled back or emptied, and that have not caught up since. */
    private final Set<String> recoveringIds = new HashSet<>();

    private final List<LogEntry> committedEntries = new ArrayList<>();
    private BiConsumer<byte[], AppliedEntry> commitListener = (_, _) -> {};
    private final NavigableMap<Long, Long> commitMicrosByIndex = new TreeMap<>();
    private int snapshotCount;

    /** @param snapshotIntervalCount the entries between two snapshots of a replica */
    public LogGroup(String name, List<Host> hosts, int snapshotIntervalCount, Path root, RunObserver observer) {
        this.name = name;
        this.snapshotIntervalCount = snapshotIntervalCount;
        this.observer = observer;
        directory = root.resolve(name);
        MemberList.Builder memberList = MemberList.newBuilder();
        for (Host host : hosts) {
            memberList
                    .addMembersBuilder()
                    .setNodeId(host.getId())
                    .setHost(host.getId())
                    .setIsVoter(true);
            disks.put(host.getId(), new ReplicaDisk());
            saveDiskBackup(host);
        }
        members = memberList.build();
    }

    /** Starts a replica on the disk of the process's host. Its previous process has been killed. */
    public SimulatedLog startReplica(SimulatedProcess process, StateMachine stateMachine) {
        String nodeId = process.getHost().getId();
        var replica = new SimulatedLog(this, process, getDisk(nodeId), stateMachine);
        replicas.put(nodeId, replica);
        replica.startReplica();
        var _ = replica.awaitReady().thenRun(() -> recoveringIds.remove(nodeId));
        return replica;
    }

    /** {@code listener} receives each entry with its result, when the first replica has applied it. */
    public void addCommitListener(BiConsumer<byte[], AppliedEntry> listener) {
        commitListener = commitListener.andThen(listener);
    }

    /** Sets the state to which {@link #loseDisk} rolls back. */
    public void saveDiskBackup(Host host) {
        backups.put(host.getId(), getDisk(host.getId()).createCopy());
    }

    /** Returns whether the log must survive the loss of a disk now: no other member is still recovering from one. */
    public boolean canLoseDisk(Host host) {
        return recoveringIds.stream().allMatch(host.getId()::equals);
    }

    /** Replaces the disk of a host that is powered off, by an empty one or by its backup. */
    public void loseDisk(Host host, boolean isEmpty) {
        ReplicaDisk replacement = isEmpty
                ? new ReplicaDisk()
                : requireNonNull(backups.get(host.getId())).createCopy();
        replacement.isInitialized &= !isEmpty;
        observer.countCaseIf(
                replacement.getLastIndex() < getDisk(host.getId()).commitIndex,
                Coverage.COMMITTED_ENTRY_LOST_WITH_DISK);
        disks.put(host.getId(), replacement);
        recoveringIds.add(host.getId());
    }

    /** Tears the last entry of a host that is powered off. It may have acknowledged it, so this counts as a lost disk. */
    public void tearLastWrite(Host host) {
        if (canLoseDisk(host) && getDisk(host.getId()).discardLastEntry()) {
            observer.countCase(Coverage.LAST_WRITE_TORN);
            observer.writeTrace(() -> host.getId() + " has a torn entry in log=" + name);
            recoveringIds.add(host.getId());
        }
    }

    /** Returns when the first entry with content after {@code index} was applied, or {@link Long#MAX_VALUE} if there is none. */
    public long findCommitMicrosAfter(long index) {
        return commitMicrosByIndex.tailMap(index, false).values().stream()
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Creates the log anew on all members, which are powered off. */
    public void recreateLog(LogRestorer.RestoredLog restored) {
        var disk = new ReplicaDisk();
        disk.term = restored.term();
        disk.storeSnapshot(new ReplicaDisk.Snapshot(disk.term, restored.lastIndex(), restored.snapshotDirectory()));
        commitMicrosByIndex.clear();
        disks.replaceAll((_, _) -> disk.createCopy());
        backups.replaceAll((_, _) -> disk.createCopy());
        recoveringIds.clear();
        committedEntries.clear();
        committedEntries.addAll(Collections.nCopies((int) disk.getLastIndex(), new LogEntry(disk.term, null)));
    }

    /** Returns the hosts of the running replicas that believe that they lead. */
    public List<Host> findLeaders() {
        return replicas.values().stream()
                .filter(replica -> !replica.process.isKilled() && replica.consensus.isLeader())
                .map(replica -> replica.process.getHost())
                .toList();
    }

    /** Returns whether every replica has caught up and has applied every committed entry. */
    public boolean isFullyApplied() {
        return replicas.values().stream()
                .map(SimulatedLog::getStatus)
                .allMatch(status -> status.isReady() && status.appliedIndex() >= committedEntries.size());
    }

    boolean isMajority(int memberCount) {
        return memberCount > members.getMembersCount() / 2;
    }

    /** Returns the newest replica of each member, running or not. */
    Collection<SimulatedLog> getReplicas() {
        return replicas.values();
    }

    public Path writeSnapshot(StateMachine.Snapshot snapshot) {
        try {
            Path snapshotDirectory = Files.createDirectories(directory.resolve("snapshot-" + snapshotCount++));
            snapshot.writeTo(snapshotDirectory);
            return snapshotDirectory;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Checks that all replicas apply the same entry at {@code index}. Returns whether this one is the first. */
    boolean recordAppliedEntry(long index, LogEntry entry) {
        if (index > committedEntries.size()) {
            committedEntries.add(entry);
            Proposal proposal = entry.proposal();
            observer.countCaseIf(
                    proposal != null && proposal.result.isCompletedExceptionally(),
                    Coverage.ENTRY_APPLIED_AFTER_UNKNOWN_OUTCOME);
            return true;
        }
        if (!committedEntries.get((int) index - 1).equals(entry)) {
            observer.reportViolation("log=" + name + " lost a committed entry: its replicas applied different ones");
        }
        return false;
    }

    void reportCommit(byte[] content, AppliedEntry applied, long nowMicros) {
        commitMicrosByIndex.put(applied.index(), nowMicros);
        commitListener.accept(content, applied);
    }

    private ReplicaDisk getDisk(String nodeId) {
        return requireNonNull(disks.get(nodeId));
    }
}

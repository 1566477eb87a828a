package io.gridshed.replication.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;

/** Prepares the directory of a replica that is not running. */
public final class OfflineReplicas {
    private OfflineReplicas() {}

    /**
     * Prepares the empty {@code options.directory()} for a founding member of a new group. Without this call on a
     * majority of the voters, replicas on empty directories only wait to catch up from an existing group.
     */
    public static void createGroup(LogOptions options) {
        try {
            openEmptyDirectory(options).markInitialized();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Like {@link #createGroup}, for a group that starts from {@code snapshot} and continues after {@code lastIndex}.
     * Every founding member needs the same arguments. The caller has verified the snapshot's files, once for all members.
     *
     * @param term above every term of the group that this one replaces, so that none of its nodes can win an election
     */
    public static void restoreGroup(LogOptions options, long term, long lastIndex, StateMachine.Snapshot snapshot)
            throws IOException {
        ReplicaDirectory directory = openEmptyDirectory(options);
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.getGroupDirectory().toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
            var snapshots = new SnapshotStore(directory.getGroupDirectory());
            snapshots.init(storage);
            snapshots.writeSnapshot(TermIndex.valueOf(term, lastIndex), null, snapshot, _ -> {});
            snapshots.markRestored();
        }
        DurableFiles.syncTree(directory.getRoot());
        directory.markInitialized();
    }

    /**
     * Lets the stopped replica trust its own disk at its next start, instead of waiting for peers that will never
     * return. If that disk is old, acknowledged entries can be lost.
     */
    public static void acceptDataLoss(LogOptions options) {
        try {
            ReplicaDirectory directory = openDirectory(options);
            checkArgument(directory.isInitialized(), "directory=%s holds no replica", options.directory());
            directory.markDataLossAccepted();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ReplicaDirectory openDirectory(LogOptions options) throws IOException {
        return new ReplicaDirectory(options.directory(), options.groupName(), options.nodeId());
    }

    private static ReplicaDirectory openEmptyDirectory(LogOptions options) throws IOException {
        ReplicaDirectory directory = openDirectory(options);
        checkArgument(
                MoreFiles.listFiles(directory.getRoot()).isEmpty(),
                "Cannot create log %s: directory=%s is not empty",
                options.groupName(),
                options.directory());
        return directory;
    }
}

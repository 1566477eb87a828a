package io.gridshed.center.log;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.gridshed.centerstate.CenterInputs;
import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TimedWaiter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs a {@link CenterState} under a lock, and wakes the threads that wait for it to change. */
public final class CenterStateMachine implements StateMachine {
    private static final String SNAPSHOT_FILE_NAME = "center.pb";

    private final ResultVersionChains resultVersions;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();

    /** Thousands of requests may wait at once, so each wakes only when one of its own outbox items is confirmed. */
    private final SetMultimap<String, Condition> conditionsByRequestId = LinkedHashMultimap.create();

    private final TimedWaiter waiter;
    private final RecordStorage storage;
    private volatile CenterState state;
    private volatile Runnable topologyListener = () -> {};

    public CenterStateMachine(ResultVersionChains resultVersions) {
        this(resultVersions, TimedWaiter.SYSTEM, RecordStorage.IN_MEMORY);
    }

    public CenterStateMachine(ResultVersionChains resultVersions, TimedWaiter waiter, RecordStorage storage) {
        this.storage = storage;
        this.resultVersions = resultVersions;
        this.waiter = waiter;
        state = createState(storage.createStore());
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        CenterEntry parsed = parseMessage(CenterEntry.parser(), entry, "The center entry at index=" + index);
        byte[] result = readState(current -> {
            changed.signalAll();
            return CenterInputs.applyEntry(current, parsed);
        });
        if (parsed.getRequest().hasPutTopology()) {
            topologyListener.run();
        }
        return result;
    }

    @Override
    public Snapshot captureSnapshot() {
        Stream<SnapshotRecord> records = readState(CenterState::captureSnapshot);
        Snapshot store = storage.captureSnapshot();
        return directory -> {
            store.writeTo(directory);
            MessageFiles.writeMessages(directory.resolve(SNAPSHOT_FILE_NAME), records);
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        var restored = createState(storage.restoreStore(directory));
        MessageFiles.readMessages(directory.resolve(SNAPSHOT_FILE_NAME), SnapshotRecord.parser(), records -> {
            SnapshotRecord record;
            do {
                checkArgument(records.hasNext(), "The snapshot ends before its last record");
                record = records.next();
                restored.restoreRecord(record);
                if (record.getDevicePage().getColumnPage().getEndsImages()) {
                    startIndexing(restored.getDirectory());
                }
            } while (!record.hasResultVersions());
        });
        readState(_ -> {
            conditionsByRequestId.values().forEach(Condition::signalAll);
            state = restored;
            return restored;
        });
        topologyListener.run();
        signalChange();
    }

    /** A cancel or an event of whole regions needs no index, so the log opens meanwhile. A lookup waits for the one that it needs. */
    private static void startIndexing(DeviceDirectory directory) {
        if (directory.getDeviceCount() >= DeviceIdTable.MIN_PARALLEL_COUNT) {
            // A virtual thread would keep a carrier from the requests for seconds.
            Thread.ofPlatform().name("directory-index").daemon().start(directory::buildIndexes);
        }
    }

    /** @param listener runs on the apply thread without the lock, before a barrier can cover a new topology. It must not throw. */
    public void setTopologyListener(Runnable listener) {
        topologyListener = listener;
    }

    /** See {@link CenterState#recoverFromCells}. No log may be driving this instance. */
    public void recoverFromCells(CenterRecovery.Inputs inputs) {
        state.recoverFromCells(inputs);
    }

    /** Does not wait for the lock. */
    public int getClusterVersion() {
        return state.getClusterVersion();
    }

    /** Runs {@code reader} under the lock. It must not block, or keep a mutable part of the state. */
    public <T> T readState(Function<CenterState, T> reader) {
        lock.lock();
        try {
            return reader.apply(state);
        } finally {
            lock.unlock();
        }
    }

    boolean awaitCondition(Duration timeout, Predicate<CenterState> condition) throws InterruptedException {
        return awaitSignalledCondition(changed, timeout, condition);
    }

    boolean awaitOutboxCondition(String requestId, Duration timeout, Predicate<CenterState> condition)
            throws InterruptedException {
        Condition confirmed = lock.newCondition();
        readState(_ -> conditionsByRequestId.put(requestId, confirmed));
        try {
            return awaitSignalledCondition(confirmed, timeout, condition);
        } finally {
            readState(_ -> conditionsByRequestId.remove(requestId, confirmed));
        }
    }

    private CenterState createState(RecordStore store) {
        var created = new CenterState(resultVersions, store);
        created.getOutbox()
                .setConfirmationListener(
                        requestId -> conditionsByRequestId.get(requestId).forEach(Condition::signalAll));
        return created;
    }

    private boolean awaitSignalledCondition(Condition signal, Duration timeout, Predicate<CenterState> condition)
            throws InterruptedException {
        long remainingNanos = timeout.toNanos();
        lock.lockInterruptibly();
        try {
            while (!condition.test(state)) {
                if (remainingNanos <= 0) {
                    return false;
                }
                remainingNanos = waiter.awaitSignal(lock, signal, remainingNanos);
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    TimedWaiter getWaiter() {
        return waiter;
    }

    void signalChange() {
        lock.lock();
        try {
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }
}

package io.gridshed.gateway.coap;

import io.gridshed.cellstate.CellState;
import io.gridshed.gateway.coap.StartupRequests.Recording;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.protocol.session.DatagramHeader;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one shard, and answers its share of the {@link StartupRequests} once the node has caught up. A device whose
 * curtailment was cancelled meanwhile thus gets its release token without waiting for its next retransmission. Each
 * request is answered at most once, so no source receives more bytes than it sent. See journal/release-token.md.
 */
final class StartupResponder implements Worker {
    /** A node that has not caught up by then answers from the state that it has. */
    private static final int MAX_RECORDING_MILLIS = 20_000;

    /** Counts from the catch-up. By then a router may have dropped the mapping. */
    private static final int EXPIRY_MILLIS = 20_000;

    /** Few devices still lack the release of an event that finished earlier than this. */
    private static final int RECENT_RELEASE_MILLIS = 120_000;

    private static final int SCAN_INTERVAL_MILLIS = 50;
    private static final int RELEASES_PER_PASS = 8 * BATCH_SIZE;

    /** An answer causes a handshake one round trip later, so an idle shard alone is no sufficient limit. */
    private static final int ROUTINE_ANSWERS_PER_MILLISECOND = 8;

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final ControlReplica control;
    private final IntPredicate isOwnDevice;
    private final Worker shard;
    private final CoapShard coapShard;
    private @Nullable Supplier<Recording> recordingSource;
    private @Nullable PendingAnswers pending;

    /**
     * @param isOwnDevice tests whether this shard serves a device index, which is negative for an unknown device
     * @param recordingSource stops the recording, and returns the same result to every shard
     */
    StartupResponder(
            Worker shard,
            CoapShard coapShard,
            IntPredicate isOwnDevice,
            GatewayClock clock,
            BarrierScheduler barriers,
            ControlReplica control,
            Supplier<Recording> recordingSource) {
        this.shard = shard;
        this.coapShard = coapShard;
        this.recordingSource = recordingSource;
        this.isOwnDevice = isOwnDevice;
        this.clock = clock;
        this.barriers = barriers;
        this.control = control;
    }

    @Override
    public boolean isSaturated() {
        return shard.isSaturated();
    }

    @Override
    public boolean isPaced() {
        return shard.isPaced();
    }

    @Override
    public boolean runOnce() {
        boolean hasWork = shard.runOnce();
        if (recordingSource != null
                && ((barriers.hasCaughtUp() && control.isClockValid())
                        || clock.getMonotonicMillis() >= MAX_RECORDING_MILLIS)) {
            pending = new PendingAnswers(recordingSource.get());
            recordingSource = null;
        }
        if (pending == null) {
            return hasWork;
        }
        long nowMillis = clock.getMonotonicMillis();
        boolean hasReleases = pending.sendAnswers(nowMillis, /* isShardIdle= */ !hasWork);
        if (pending.isFinished(nowMillis)) {
            pending = null;
        }
        return hasWork || hasReleases;
    }

    /** Each list is a stack, newest request on top, of a device index (high half) and a position in the recording. */
    private final class PendingAnswers {
        private final Recording recording;
        private final CellState state = control.getState();
        private final LongArrayList released = new LongArrayList();
        private final LongArrayList curtailed = new LongArrayList();
        private final LongArrayList routine = new LongArrayList();

        /** Further requests of curtailed devices that had an answer. They are kept for a token. */
        private final LongArrayList reserved = new LongArrayList();

        private final IntSet answeredDevices = new IntOpenHashSet();
        private final Map<Long, Boolean> isRecentByLogIndex = new HashMap<>();
        private final long startMillis = clock.getMonotonicMillis();
        private long scanMillis = startMillis;
        private long routineMillis = startMillis;

        PendingAnswers(Recording recording) {
            this.recording = recording;
            var header = new DatagramHeader();
            recording.forEachPosition(position -> {
                recording.parseHeader(position, header);
                int deviceIndex = CoapBinding.findDeviceIndex(state.getRegistry(), header);
                if (isOwnDevice.test(deviceIndex)) {
                    selectList(deviceIndex).push((long) deviceIndex << Integer.SIZE | position);
                }
            });
        }

        /** Returns whether releases are still waiting. */
        boolean sendAnswers(long nowMillis, boolean isShardIdle) {
            if (nowMillis - scanMillis >= SCAN_INTERVAL_MILLIS) {
                scanMillis = nowMillis;
                reserved.removeIf((LongPredicate) this::promoteIfReleased);
                curtailed.removeIf((LongPredicate) this::promoteIfReleased);
            }
            for (int count = 0; count < RELEASES_PER_PASS && !released.isEmpty(); count++) {
                answerRequest(released.popLong());
            }
            if (isShardIdle && released.isEmpty()) {
                sendRoutineAnswers(nowMillis);
            }
            return !released.isEmpty();
        }

        boolean isFinished(long nowMillis) {
            return nowMillis - startMillis >= EXPIRY_MILLIS
                    || (released.isEmpty() && curtailed.isEmpty() && routine.isEmpty() && reserved.isEmpty());
        }

        private void sendRoutineAnswers(long nowMillis) {
            long limit = Math.min((nowMillis - routineMillis) * ROUTINE_ANSWERS_PER_MILLISECOND, RELEASES_PER_PASS);
            routineMillis = nowMillis;
            boolean hasCurtailed = !curtailed.isEmpty();
            LongArrayList requests = hasCurtailed ? curtailed : routine;
            for (int count = 0; count < limit && !requests.isEmpty(); count++) {
                long request = requests.popLong();
                if (answeredDevices.add(getDeviceIndex(request))) {
                    answerRequest(request);
                } else if (hasCurtailed) {
                    reserved.push(request);
                }
            }
        }

        private LongArrayList selectList(int deviceIndex) {
            if (deviceIndex < 0) {
                return routine;
            }
            if (state.getShadows().isCurtailment(deviceIndex)) {
                return curtailed;
            }
            return isRecentByLogIndex.computeIfAbsent(
                            state.getShadows().getIndex(deviceIndex), _ -> hasRecentRelease(deviceIndex))
                    ? released
                    : routine;
        }

        private boolean hasRecentRelease(int deviceIndex) {
            return state.findEvent(
                            state.getShadows().getDesiredState(deviceIndex).eventId())
                    .filter(event -> !event.wasFinishedBy(control.getRegionTimeMillis() - RECENT_RELEASE_MILLIS))
                    .isPresent();
        }

        private boolean promoteIfReleased(long request) {
            return !state.getShadows().isCurtailment(getDeviceIndex(request)) && released.add(request);
        }

        /** A device that has a session by now is served by pushes. */
        private void answerRequest(long request) {
            int deviceIndex = getDeviceIndex(request);
            if (deviceIndex < 0 || !coapShard.hasSession(deviceIndex)) {
                StartupRequests.Request recorded = recording.readRequest((int) request);
                coapShard.handleDatagram(
                        deviceIndex, recorded.datagram(), 0, recorded.datagram().length, recorded.sender());
            }
        }

        private static int getDeviceIndex(long request) {
            return (int) (request >> Integer.SIZE);
        }
    }
}

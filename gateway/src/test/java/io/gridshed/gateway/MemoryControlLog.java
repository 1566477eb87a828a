package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.FormerGroups;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.time.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** A control log in memory, with the real state machine on each replica. Replicas can be cut off from it. */
final class MemoryControlLog {
    static final long EPOCH = 7;

    private final TimeSource timeSource;
    private final List<ControlEntry> entries = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();
    private final CellStateMachine committedState = new CellStateMachine();
    private EventSpec event = EventSpec.getDefaultInstance();

    MemoryControlLog(TimeSource timeSource, int deviceCount) {
        this.timeSource = timeSource;
        appendEntry(entry -> entry.setInitializeCellId("cell"));
        appendChange(change ->
                change.setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(EPOCH)));
        var enrollment = EnrollDevices.newBuilder();
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId(getDeviceId(deviceIndex))
                    .setRatedWatts(3000));
        }
        appendChange(change -> change.setEnrollDevices(enrollment));
    }

    static String getDeviceId(int deviceIndex) {
        return "device-" + deviceIndex;
    }

    CellStateMachine getCommittedState() {
        return committedState;
    }

    /** {@code barrierExecutor} completes the replica's barriers, and so sets their latency. */
    synchronized Replica addReplica(Executor barrierExecutor) {
        var replica = new Replica(barrierExecutor);
        replicas.add(replica);
        replica.applyEntries();
        return replica;
    }

    /** Starts an event of one hour and assigns every eligible device to it. */
    void curtailAllDevices(String eventId) {
        curtailAllDevices(eventId, 0);
    }

    void curtailAllDevices(String eventId, int priority) {
        long nowMillis = timeSource.getEpochMillis();
        event = EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(1)
                .setPriority(priority)
                .setTargetWatts(1_000_000)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 3_600_000)
                .build();
        appendEntry(entry -> entry.setEventSpec(event));
        RoaringBitmap devices = committedState.findEligibleDevices(event, nowMillis);
        appendEntry(entry -> entry.setRound(RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setDesign(EventDesign.getDefaultInstance())
                .setAddedDevices(Bitmaps.encodeBitmap(devices))));
    }

    void amendEnd(long endMillis) {
        appendEntry(entry -> entry.setEventSpec(event.toBuilder().setRevision(2).setEndMillis(endMillis)));
    }

    void cancelEvent() {
        cancelEvent(0);
    }

    void cancelEvent(long rampMillis) {
        appendEntry(entry -> entry.setEventSpec(
                event.toBuilder().setRevision(2).setIsCancelled(true).setCancelRampMillis(rampMillis)));
    }

    void startRebuild() {
        appendChange(change -> change.setSetEpoch(
                SetEpoch.newBuilder().setCellId("cell").setEpoch(EPOCH + 1).setIsRebuild(true)));
    }

    void finishRebuild() {
        appendChange(change -> change.setFinishRebuild(FinishRebuild.getDefaultInstance()));
    }

    void raiseEpoch(long epoch) {
        appendChange(change -> change.setAdoptDevices(AdoptDevices.newBuilder().setEpoch(epoch)));
    }

    void revokeKey(int deviceIndex) {
        setKeyGeneration(deviceIndex, 1);
    }

    void setKeyGeneration(int deviceIndex, int keyGeneration) {
        DeviceRecord device = committedState.getRegistry().getDeviceRecord(deviceIndex);
        appendChange(change -> change.setEnrollDevices(
                EnrollDevices.newBuilder().addDevices(device.toBuilder().setKeyGeneration(keyGeneration))));
    }

    void setConnector(int deviceIndex, String connector, ExpiryEnforcer enforcer, String vendorGroup) {
        DeviceRecord device = committedState.getRegistry().getDeviceRecord(deviceIndex);
        appendChange(change -> change.setEnrollDevices(EnrollDevices.newBuilder()
                .addDevices(device.toBuilder()
                        .clearFormerGroups()
                        .addAllFormerGroups(FormerGroups.deriveGroups(device, connector))
                        .setConnector(connector)
                        .setExpiryEnforcer(enforcer.ordinal())
                        .setVendorGroup(vendorGroup))));
    }

    void enrollVendorDevice(int deviceIndex, String connector, String vendorGroup) {
        appendChange(change -> change.setEnrollDevices(EnrollDevices.newBuilder()
                .addDevices(DeviceRecord.newBuilder()
                        .setDeviceId(getDeviceId(deviceIndex))
                        .setConnector(connector)
                        .setExpiryEnforcer(ExpiryEnforcer.VENDOR.ordinal())
                        .setVendorGroup(vendorGroup))));
    }

    void releaseDevice(int deviceIndex, String destinationRegion) {
        appendChange(change -> change.setReleaseDevices(ReleaseDevices.newBuilder()
                .addDeviceIds(getDeviceId(deviceIndex))
                .setDestinationRegion(destinationRegion)));
    }

    synchronized void appendEntry(Consumer<ControlEntry.Builder> content) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(timeSource.getEpochMillis());
        content.accept(entry);
        entries.add(entry.build());
        ControlResult result = committedState.applyEntry(entries.size(), entries.getLast());
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
        replicas.forEach(Replica::applyEntries);
    }

    private void appendChange(Consumer<RegistryChange.Builder> content) {
        RegistryChange.Builder change = RegistryChange.newBuilder().setCenterSequence(entries.size());
        content.accept(change);
        appendEntry(entry -> entry.setRegistryChange(change));
    }

    /** One node's view of the log. */
    final class Replica implements ControlReplica {
        volatile boolean isClockValid = true;
        volatile boolean isClockConfirmed = true;
        volatile boolean isCutOff;

        volatile boolean dropsOptOuts;

        private final CellStateMachine state = new CellStateMachine();
        private final Executor barrierExecutor;

        private Replica(Executor barrierExecutor) {
            this.barrierExecutor = barrierExecutor;
        }

        @Override
        public CellStateMachine getState() {
            return state;
        }

        @Override
        public boolean isClockValid() {
            return isClockValid;
        }

        @Override
        public boolean isClockConfirmed() {
            return isClockValid && isClockConfirmed;
        }

        @Override
        public long getRegionTimeMillis() {
            return timeSource.getEpochMillis();
        }

        /** A barrier that starts while the replica is cut off never completes. */
        @Override
        public CompletableFuture<Void> startReadBarrier() {
            if (isCutOff) {
                return new CompletableFuture<>();
            }
            applyEntries();
            return CompletableFuture.runAsync(() -> {}, barrierExecutor);
        }

        @Override
        public void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
            if (!isCutOff && !dropsOptOuts && OptOutReports.isUncommitted(state, deviceIndex, counter, isOptedOut)) {
                appendEntry(entry -> entry.setLocalOptOuts(LocalOptOutEntry.newBuilder()
                        .addDeviceIndexes(deviceIndex)
                        .addCounters(counter)
                        .addKeyGenerations(keyGeneration)
                        .addIsOptedOut(isOptedOut)));
            }
        }

        private void applyEntries() {
            synchronized (MemoryControlLog.this) {
                while (!isCutOff && state.getAppliedIndex() < entries.size()) {
                    state.applyEntry(state.getAppliedIndex() + 1, entries.get((int) state.getAppliedIndex()));
                }
            }
        }
    }
}

package io.gridshed.cell.readings;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.format.Bitmaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Runs events on devices that obey their newest command, and records the readings and the curtailments that result. */
final class PaymentHistory implements AutoCloseable {
    private static final long STEP_MILLIS = 10_000;
    private static final long INTERVAL_MILLIS = InMemoryCluster.GRID.getIntervalSeconds() * 1000L;

    /** One interval of one device. */
    record DeviceInterval(String deviceId, long startMillis) {}

    /** A load of 1 Wh per second, or none while it is curtailed. */
    static final class Device {
        final String deviceId;
        final List<Reading> unsentReadings = new ArrayList<>();
        final List<FileRow> unsentRows = new ArrayList<>();

        /** Above 1, the device's readings wait until its meter system has summed them into rows of this many intervals. */
        int rowIntervalCount = 1;

        boolean isOnline = true;

        private SequenceNumber appliedNumber = new SequenceNumber(0, 0);
        private String eventName = "";
        private long beginMillis;
        private long endMillis;
        private int curtailedSeconds;

        Device(String deviceId) {
            this.deviceId = deviceId;
        }

        private void applyState(String region, DesiredState state, long nowMillis) {
            if (!state.sequenceNumber().isNewerThan(appliedNumber)) {
                return;
            }
            appliedNumber = state.sequenceNumber();
            if (state.action() instanceof Action.Release release) {
                boolean hasRamp = beginMillis <= nowMillis && eventName.equals(region + "/" + state.eventId());
                endMillis = hasRamp ? Math.min(endMillis, release.releaseAtMillis()) : 0;
            } else {
                eventName = region + "/" + state.eventId();
                beginMillis = state.notBeforeMillis();
                endMillis = state.expiresAtMillis();
            }
        }
    }

    final InMemoryCluster cluster;
    final List<Device> devices = new ArrayList<>();

    /** The events, as region/event_id, that really curtailed each interval. */
    final SetMultimap<DeviceInterval, String> obeyedEvents = LinkedHashMultimap.create();

    final Map<DeviceInterval, Integer> shedWattHours = new HashMap<>();

    private int eventCount;

    PaymentHistory(Path directory, long outboxCapacityBytes) throws IOException {
        cluster = new InMemoryCluster(directory, outboxCapacityBytes, this::collectConfirmations);
    }

    Device enrollDevice(String region) {
        devices.add(new Device("d" + devices.size()));
        cluster.importDevice(devices.getLast().deviceId, region);
        return devices.getLast();
    }

    /** Returns the event's identifier. */
    String createEvent(String region, int priority, int delaySeconds, int durationSeconds) {
        InMemoryCell cell = cluster.getCell(region);
        long startMillis = cluster.nowMillis + delaySeconds * 1000L;
        String eventId = "E" + ++eventCount;
        cell.applyEntry(cell.createEntry()
                .setEventSpec(EventSpec.newBuilder()
                        .setEventId(eventId)
                        .setRevision(1)
                        .setTargetWatts(10_000)
                        .setPriority(priority)
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + durationSeconds * 1000L)));
        return eventId;
    }

    void cancelEvent(String region, String eventId, int rampSeconds) {
        InMemoryCell cell = cluster.getCell(region);
        cell.applyEntry(cell.createEntry()
                .setEventSpec(cell.getState().findEvent(eventId).orElseThrow().getSpec().toBuilder()
                        .setRevision(2)
                        .setIsCancelled(true)
                        .setCancelRampMillis(rampSeconds * 1000L)));
    }

    /** Commits a round, and returns how many of {@code added} were eligible. */
    int applyRound(String region, String eventId, List<Device> added, List<Device> released) {
        InMemoryCell cell = cluster.getCell(region);
        CellEvent event = cell.getState().findEvent(eventId).orElseThrow();
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setPreviousRoundNumber(event.getRoundNumber())
                .setStepLogIndex(event.getSpec().getPosition().getStepLogIndex())
                .setNotBeforeMillis(event.getSpec().getStartMillis())
                .setAddedDevices(Bitmaps.encodeBitmap(findIndexes(cell, added)))
                .setReleasedDevices(Bitmaps.encodeBitmap(findIndexes(cell, released)));
        if (event.getRoundNumber() == 0) {
            round.getDesignBuilder().setOrderKey(1);
        }
        return cell.applyEntry(cell.createEntry().setRound(round)).getAddedCount();
    }

    void advanceBy(int seconds) {
        for (long endMillis = cluster.nowMillis + seconds * 1000L; cluster.nowMillis < endMillis; ) {
            for (InMemoryCell cell : cluster.cells) {
                cell.applyEntry(cell.createEntry()
                        .setConfirmations(ConfirmationsEntry.newBuilder()
                                .setObservedLogIndex(cell.getState().getAppliedIndex())
                                .setDevices(Bitmaps.encodeBitmap(collectConfirmations(cell)))));
            }
            devices.forEach(this::meterStep);
            cluster.nowMillis += STEP_MILLIS;
            for (InMemoryCell cell : cluster.cells) {
                cell.applyEntry(cell.createEntry().setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
            }
        }
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void meterStep(Device device) {
        long fromMillis = cluster.nowMillis;
        long intervalStartMillis = fromMillis - fromMillis % INTERVAL_MILLIS;
        long curtailedMillis =
                Math.min(device.endMillis, fromMillis + STEP_MILLIS) - Math.max(device.beginMillis, fromMillis);
        if (curtailedMillis > 0) {
            device.curtailedSeconds += (int) (curtailedMillis / 1000);
            obeyedEvents.put(new DeviceInterval(device.deviceId, intervalStartMillis), device.eventName);
        }
        if (fromMillis + STEP_MILLIS == intervalStartMillis + INTERVAL_MILLIS) {
            device.unsentReadings.add(new Reading(
                    intervalStartMillis, 60 - device.curtailedSeconds, device.curtailedSeconds, device.appliedNumber));
            shedWattHours.put(new DeviceInterval(device.deviceId, intervalStartMillis), device.curtailedSeconds);
            device.curtailedSeconds = 0;
        }
    }

    private RoaringBitmap collectConfirmations(InMemoryCell cell) {
        CellStateMachine state = cell.getState();
        var confirmed = new RoaringBitmap();
        for (Device device : devices) {
            int deviceIndex = state.getRegistry().findDeviceIndex(device.deviceId);
            // A device contacts a former region only until that has redirected it.
            if (device.isOnline
                    && deviceIndex != DeviceIdTable.NOT_FOUND
                    && !state.getRegistry().getOwnershipPeriods(deviceIndex).isClosed()) {
                device.applyState(cell.name, state.getShadows().getDesiredState(deviceIndex), cluster.nowMillis);
                confirmed.add(deviceIndex);
            }
        }
        return confirmed;
    }

    private static RoaringBitmap findIndexes(InMemoryCell cell, List<Device> selected) {
        return RoaringBitmap.bitmapOfUnordered(selected.stream()
                .mapToInt(device -> cell.getState().getRegistry().findDeviceIndex(device.deviceId))
                .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND)
                .toArray());
    }
}

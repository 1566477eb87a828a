package io.gridshed.cellstate;

import io.gridshed.proto.cell.CloseOwnershipEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.MessageLists;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Chooses where the ownership periods of the devices that one registry change has released end, and builds the answer to that change. */
public record OwnershipEnds(CellStateMachine state, RegistryChange change) {
    /** Another node's time may be this far ahead of the proposer's. */
    public static final long SKEW_MARGIN_MILLIS = 2 * ControlTiming.MAX_SERVER_SKEW.toMillis();

    /**
     * Returns the entry that ends the periods that are still open. Each end is the first interval boundary after every reading that the region
     * has taken, and after every curtailment that the device can hold. Call it once the change is applied on this node.
     *
     * @param filterConfirmedDevices returns the devices that have confirmed their newest command
     */
    public Optional<CloseOwnershipEntry> planEntry(
            UnaryOperator<RoaringBitmap> filterConfirmedDevices, LongSupplier regionTimeMillis, int intervalSeconds) {
        DeviceRegistry registry = state.getRegistry();
        CloseOwnershipEntry.Builder entry =
                CloseOwnershipEntry.newBuilder().setObservedLogIndex(state.getAppliedIndex());
        RoaringBitmap devices = RoaringBitmap.bitmapOfUnordered(streamDeviceIndexes()
                .filter(deviceIndex -> !registry.isOwned(deviceIndex)
                        && !registry.getOwnershipPeriods(deviceIndex).isClosed())
                .toArray());
        if (devices.isEmpty()) {
            return Optional.empty();
        }
        RoaringBitmap confirmed = filterConfirmedDevices.apply(devices);
        // Read last, so that it follows the confirmations.
        long nowMillis = Math.max(regionTimeMillis.getAsLong(), state.getLoggedTimeMillis());
        long lostLeaseEndMillis = Math.max(nowMillis, computeLostLeaseEndMillis(state.getLogGaps(), nowMillis));
        Int2LongMap curtailmentEndsMillis = state.getLastCurtailmentEndsMillis(devices);
        long intervalMillis = intervalSeconds * 1000L;
        Map<Long, RoaringBitmap> devicesByEnd = new TreeMap<>();
        for (int deviceIndex : devices) {
            long lastMillis = confirmed.contains(deviceIndex)
                    ? nowMillis
                    : Math.max(lostLeaseEndMillis, curtailmentEndsMillis.get(deviceIndex));
            devicesByEnd
                    .computeIfAbsent(
                            ((lastMillis + SKEW_MARGIN_MILLIS) / intervalMillis + 1) * intervalMillis,
                            _ -> new RoaringBitmap())
                    .add(deviceIndex);
        }
        devicesByEnd.forEach((endMillis, cohort) ->
                entry.addCohortsBuilder().setEndMillis(endMillis).setDevices(Bitmaps.encodeBitmap(cohort)));
        return Optional.of(
                entry.setConfirmedDevices(Bitmaps.encodeBitmap(confirmed)).build());
    }

    /** Returns until when a lost log may have curtailed any device, or 0. A gap has no end until the rebuild has finished. */
    static long computeLostLeaseEndMillis(List<LogGap> gaps, long nowMillis) {
        return gaps.stream()
                .mapToLong(gap ->
                        (gap.getEndMillis() == 0 ? nowMillis : gap.getEndMillis()) + ControlTiming.MAX_LEASE.toMillis())
                .reduce(0, Math::max);
    }

    /** Returns {@code result} with the stored transfer records, so that a repeated change gets the same answer. Call it once their periods have ends. */
    public ControlResult addTransferRecords(ControlResult result) {
        List<TransferRecord> records = streamDeviceIndexes()
                .mapToObj(state.getRegistry()::findTransferRecord)
                .flatMap(Optional::stream)
                .toList();
        List<List<TransferRecord>> parts = change.getMaxTransferRecordBytes() == 0
                ? List.of(records)
                : MessageLists.partitionBySize(records, change.getMaxTransferRecordBytes());
        return result.toBuilder()
                .addAllTransferRecords(parts.getFirst())
                .setHasMoreTransferRecords(parts.size() > 1)
                .build();
    }

    private IntStream streamDeviceIndexes() {
        return Stream.concat(Stream.of(change), change.getBatch().getChangesList().stream())
                .flatMap(part -> part.getReleaseDevices().getDeviceIdsList().stream())
                .mapToInt(state.getRegistry()::findDeviceIndex)
                .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND);
    }
}

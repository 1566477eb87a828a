package io.gridshed.cellstate;

import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowGroup;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Maps each device to an immutable {@link Shadow}, which all devices changed by the same decision share.
 *
 * <p>The apply thread writes; any thread reads without locks. One store changes a device's whole state.
 */
final class ShadowStore {
    /** Replaced whole whenever a page is added. */
    private volatile AtomicReferenceArray<ShadowPage> pages = new AtomicReferenceArray<>(0);

    private RoaringBitmap changedDevices = new RoaringBitmap();
    private List<IssuedState> issuedStates = new ArrayList<>();

    /** The new state of {@code devices}, from which {@link PeriodStore} derives their periods. */
    record IssuedState(Shadow shadow, RoaringBitmap devices) {}

    Shadow getShadow(int deviceIndex) {
        return pages.getAcquire(deviceIndex >>> ShadowPage.SHIFT).getShadow(deviceIndex);
    }

    /**
     * Returns the shadow that a device which has applied {@code appliedIndex} needs next. That is its present one, unless
     * that is a ramp and the device has missed the release of an earlier curtailment, to which it could apply the ramp.
     */
    Shadow getNextShadow(int deviceIndex, long appliedIndex) {
        return pages.getAcquire(deviceIndex >>> ShadowPage.SHIFT).getNextShadow(deviceIndex, appliedIndex);
    }

    /** Returns a new bitmap of the {@code devices} that an event holds. */
    RoaringBitmap filterAssignedDevices(RoaringBitmap devices) {
        return Bitmaps.filterBatches(devices, batch -> {
            int assignedCount = 0;
            for (int deviceIndex : batch) {
                batch[assignedCount] = deviceIndex;
                assignedCount += Eligibility.isAssigned(getShadow(deviceIndex)) ? 1 : 0;
            }
            return assignedCount;
        });
    }

    /** Sets a device's shadow without reporting it. Other classes call it only for a device's first state, which is a release. */
    void setShadow(int deviceIndex, Shadow shadow) {
        var _ = getWritablePage(deviceIndex).replaceShadows(new int[] {deviceIndex}, 0, 1, _ -> shadow);
    }

    /** Gives {@code devices} one new command. */
    void commandDevices(RoaringBitmap devices, Shadow shadow) {
        replaceShadows(devices, _ -> shadow);
        changedDevices.or(devices);
        if (!devices.isEmpty()) {
            issuedStates.add(new IssuedState(shadow, devices.clone()));
        }
    }

    /** Gives each of {@code devices} a new command, derived from its present shadow. */
    void reissueCommands(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        renewShadows(devices, deriveShadow);
        changedDevices.or(devices);
    }

    /** Replaces shadows without reporting a change. {@code deriveShadow} is called once per distinct shadow. */
    void renewShadows(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        var replacements = new IdentityHashMap<Shadow, Shadow>();
        groupByShadow(devices, this::getShadow).forEach(group -> {
            issuedStates.add(new IssuedState(deriveShadow.apply(group.shadow()), group.devices()));
            replacements.put(group.shadow(), issuedStates.getLast().shadow());
        });
        replaceShadows(devices, shadow -> Objects.requireNonNull(replacements.get(shadow)));
    }

    /** Returns the commands and renewals since the last call. */
    List<IssuedState> drainIssuedStates() {
        List<IssuedState> drained = issuedStates;
        issuedStates = new ArrayList<>();
        return drained;
    }

    /** Returns the devices that were given a new command since the last call. */
    RoaringBitmap drainChangedDevices() {
        RoaringBitmap drained = changedDevices;
        changedDevices = new RoaringBitmap();
        return drained;
    }

    /** Copies the pages now, and groups them when the stream is consumed. */
    Stream<SnapshotPart> captureParts(int deviceCount) {
        List<ShadowPage> copies = IntStream.range(0, pages.length())
                .mapToObj(pageIndex -> pages.get(pageIndex).compactPage())
                .toList();
        return Stream.of(RoaringBitmap.bitmapOfRange(0, deviceCount))
                .flatMap(devices ->
                        groupByShadow(
                                devices,
                                deviceIndex -> copies.get(deviceIndex >>> ShadowPage.SHIFT)
                                        .getShadow(deviceIndex))
                                .stream())
                .map(group -> SnapshotPart.newBuilder()
                        .setShadowGroup(ShadowGroup.newBuilder()
                                .setShadow(group.shadow())
                                .setDevices(Bitmaps.encodeBitmap(group.devices())))
                        .build());
    }

    void restoreGroup(ShadowGroup group) {
        replaceShadows(Bitmaps.decodeBitmap(group.getDevices()), _ -> group.getShadow());
    }

    private void replaceShadows(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        var batch = new int[Math.min(ShadowPage.SIZE, devices.getCardinality())];
        for (BatchIterator iterator = devices.getBatchIterator(); iterator.hasNext(); ) {
            int count = iterator.nextBatch(batch);
            for (int position = 0; position < count; ) {
                position = getWritablePage(batch[position]).replaceShadows(batch, position, count, deriveShadow);
            }
        }
    }

    private ShadowPage getWritablePage(int deviceIndex) {
        int pageIndex = deviceIndex >>> ShadowPage.SHIFT;
        if (pageIndex >= pages.length()) {
            pages = new AtomicReferenceArray<>(IntStream.rangeClosed(0, pageIndex)
                    .mapToObj(index -> index < pages.length() ? pages.get(index) : new ShadowPage())
                    .toArray(ShadowPage[]::new));
        } else if (pages.get(pageIndex).isFull()) {
            pages.setRelease(pageIndex, pages.get(pageIndex).compactPage());
        }
        return pages.get(pageIndex);
    }

    /** Groups by the identity of the shadows, in the order of each group's first device. */
    private static List<IssuedState> groupByShadow(RoaringBitmap devices, IntFunction<Shadow> getShadow) {
        var writers = new IdentityHashMap<Shadow, RoaringBitmapWriter<RoaringBitmap>>();
        devices.forEach((int deviceIndex) -> writers.computeIfAbsent(
                        getShadow.apply(deviceIndex),
                        _ -> RoaringBitmapWriter.writer().runCompress(false).get())
                .add(deviceIndex));
        return writers.entrySet().stream()
                .map(entry -> new IssuedState(entry.getKey(), entry.getValue().get()))
                .sorted(Comparator.comparingInt(group -> group.devices().first()))
                .toList();
    }
}

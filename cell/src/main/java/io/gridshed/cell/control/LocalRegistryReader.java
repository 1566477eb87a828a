package io.gridshed.cell.control;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.Exemption;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.http.ScanThrottle;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.RegistryReader;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Reads a region's own devices, and the restrictions that cover them. */
final class LocalRegistryReader implements RegistryReader {
    private final String region;
    private final ControlLog control;
    private final CellStateMachine state;
    private final DeviceRegistry registry;
    private final StatusReader statusReader;
    private final LocalEquipmentCheck equipment;

    LocalRegistryReader(String region, ControlLog control, StatusReader statusReader, LocalEquipmentCheck equipment) {
        this.equipment = equipment;
        this.region = region;
        this.control = control;
        this.statusReader = statusReader;
        state = control.getState();
        registry = state.getRegistry();
    }

    @Override
    public List<String> listRegions() {
        return List.of(region);
    }

    @Override
    public DeviceDetails getDevice(String deviceId) {
        control.startReadBarrier().join();
        return RegionViews.describeDevice(
                region,
                statusReader
                        .findDeviceStatus(deviceId)
                        .orElseThrow(() -> ProblemType.NOT_FOUND.createException(
                                "region=%s has no device_id=%s".formatted(region, deviceId))));
    }

    @Override
    public List<String> listHomeDeviceIds(String homeId) {
        control.startReadBarrier().join();
        return state.findHomeDevices(List.of(homeId)).stream()
                .mapToObj(registry::getDeviceId)
                .toList();
    }

    @Override
    public Optional<String> findHomeId(String deviceId) {
        control.startReadBarrier().join();
        int deviceIndex = registry.findDeviceIndex(deviceId);
        return deviceIndex == DeviceIdTable.NOT_FOUND
                ? Optional.empty()
                : Optional.ofNullable(Strings.emptyToNull(registry.getHomeId(deviceIndex)));
    }

    @Override
    public Stream<EnrolledDevice> streamDevices(int startIndex) {
        control.startReadBarrier().join();
        return IntStream.range(startIndex, registry.getDeviceCount())
                .filter(registry::isOwned)
                .mapToObj(index -> new EnrolledDevice(index, region, registry.getDeviceRecord(index)));
    }

    /** The cursor is the last exemption identifier that was read. */
    @Override
    public Page<Exemption> listExemptions(PageRequest page, Predicate<Restriction> filter) {
        control.startReadBarrier().join();
        String afterId = Strings.nullToEmpty(page.cursor());
        Page<Exemption> listed = Page.collectPage(
                ScanThrottle.filterStream(
                                state.streamRestrictions()
                                        .dropWhile(restriction ->
                                                restriction.getRestrictionId().compareTo(afterId) <= 0)
                                        .map(restriction -> findLocalPart(restriction, filter)),
                                Optional::isPresent)
                        .map(Optional::orElseThrow),
                page.limit(),
                Exemption::exemptionId,
                Function.identity());
        SetMultimap<String, String> regionsById =
                equipment.findUnreleasedRegions(Lists.transform(listed.items(), Exemption::exemptionId));
        return new Page<>(
                listed.items().stream()
                        .map(exemption ->
                                exemption.withPendingRegions(List.copyOf(regionsById.get(exemption.exemptionId()))))
                        .toList(),
                listed.nextCursor());
    }

    /**
     * Every region stores every exempt home, since it may get a device of that home. Only its own are listed. A page can
     * cover millions of devices, so the identifiers beyond the listed ones are read only for {@code filter}, and not kept.
     */
    private Optional<Exemption> findLocalPart(Restriction restriction, Predicate<Restriction> filter) {
        RoaringBitmap devices =
                state.findRestrictedDevices(restriction.getRestrictionId()).orElseGet(RoaringBitmap::new);
        if (devices.isEmpty()) {
            return Optional.empty();
        }
        Set<String> namedHomeIds = Set.copyOf(restriction.getHomeIdsList());
        Set<String> localHomeIds = new LinkedHashSet<>();
        RoaringBitmap namedDevices = devices;
        if (!namedHomeIds.isEmpty()) {
            namedDevices = new RoaringBitmap();
            for (int deviceIndex : devices) {
                String homeId = registry.getHomeId(deviceIndex);
                if (namedHomeIds.contains(homeId)) {
                    localHomeIds.add(homeId);
                } else {
                    namedDevices.add(deviceIndex);
                }
            }
        }
        Restriction.Builder part = restriction.toBuilder().clearHomeIds().addAllHomeIds(localHomeIds);
        Iterator<String> deviceIds = Iterators.transform(namedDevices.iterator(), registry::getDeviceId);
        Iterators.limit(deviceIds, RegionViews.MAX_LISTED_ID_COUNT).forEachRemaining(part::addDeviceIds);
        Restriction listedPart = part.build();
        boolean isMatch = filter.test(listedPart);
        if (!isMatch && deviceIds.hasNext()) {
            deviceIds.forEachRemaining(part::addDeviceIds);
            isMatch = filter.test(part.build());
        }
        return isMatch
                ? Optional.of(RegionViews.describeRestriction(listedPart, namedDevices.getCardinality()))
                : Optional.empty();
    }
}

package io.gridshed.center.devices;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.device.RecordColumns;
import io.gridshed.registry.results.ResultVersionChains;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellPlacementTest {
    private static final List<String> CELLS = List.of("a", "b", "c");

    private final CenterState state = new CenterState(new ResultVersionChains());

    @Test
    void prefersTheGroupToTheHomeAndTheHomeToTheSubstation() {
        enrollDevices("a", createDevice("d1", "h1", "s1", "g1"));
        enrollDevices("b", createDevice("d2", "h2", "s2", ""));
        enrollDevices("c", createDevice("d3", "h3", "s3", ""), createDevice("d4", "h4", "s3", ""));

        assertThat(placeDevices(
                        createDevice("group", "h2", "s3", "g1"),
                        createDevice("home", "h2", "s3", ""),
                        createDevice("substation", "h5", "s3", ""),
                        createDevice("new-group", "h6", "s1", "g2"),
                        createDevice("new-group-with-home", "h3", "s1", "g2")))
                .containsExactly("a", "b", "c", "c", "c");
    }

    @Test
    void ignoresTheDevicesOfOtherRegions() {
        enrollDevices("a", createDevice("d1", "h1", "s1", ""));
        enrollDevices("c", createDevice("d2", "h2", "s2", ""));
        enrollDevices("south", createDevice("d3", "h3", "s3", "g1"));

        assertThat(placeDevices(createDevice("new", "h3", "s3", "g1"))).containsExactly("b");
    }

    @Test
    void keepsAHomeWithItsGroupWhereverItsRowsAre() {
        List<String> cells = placeDevices(
                createDevice("first-member", "h1", "s1", "g1"),
                createDevice("earlier", "h2", "s2", ""),
                createDevice("neighbor", "h3", "s2", ""),
                createDevice("member", "h2", "s2", "g1"),
                createDevice("later", "h2", "s3", ""));

        assertThat(cells).containsExactly(cells.get(0), cells.get(0), cells.get(2), cells.get(0), cells.get(0));
        assertThat(cells.get(2)).isNotEqualTo(cells.get(0));
    }

    @Test
    void followsTheHomeThatTheSameFileGivesAnEnrolledDevice() {
        enrollDevices("c", createDevice("d1", "h1", "s1", ""));
        var placement = new CellPlacement(state.getDirectory(), CELLS);
        placement.addDevices(RecordColumns.copyOf(List.of(createDevice("new", "h2", "s2", ""))));
        placement.addUpdatedDevice(createDevice("d1", "h2", "s1", ""), "c");
        placement.assignCells(Set.of());

        assertThat(CELLS.get(placement.findCellIndex(0))).isEqualTo("c");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void balancesAShuffledFileWithoutSplittingAHomeOrASubstation(int substationCount) {
        var random = new Random(substationCount);
        List<DeviceRecord> devices = new ArrayList<>();
        for (int home = 0; home < 10_000; home++) {
            // A few substations are far larger than the rest.
            String substation =
                    substationCount == 0 ? "" : "s" + (int) (substationCount * Math.pow(random.nextDouble(), 2));
            for (int position = random.nextInt(3); position >= 0; position--) {
                devices.add(createDevice("d" + devices.size(), "h" + home, substation, ""));
            }
        }
        Collections.shuffle(devices, random);

        List<String> cells = placeDevices(devices.toArray(DeviceRecord[]::new));

        SetMultimap<String, String> cellsByName = HashMultimap.create();
        for (int index = 0; index < devices.size(); index++) {
            cellsByName.put(devices.get(index).getHomeId(), cells.get(index));
            cellsByName.put(devices.get(index).getSubstation(), cells.get(index));
        }
        cellsByName.removeAll("");
        assertThat(cellsByName.size()).isEqualTo(cellsByName.keySet().size());
        assertThat(CELLS)
                .allSatisfy(cell -> assertThat(Collections.frequency(cells, cell))
                        .isCloseTo(devices.size() / 3, Percentage.withPercentage(3)));
    }

    @Test
    void leavesADeviceInTheCellThatAConcurrentImportChose() {
        enrollDevices("a", createDevice("d1", "h1", "s1", ""));

        Decision decision = enrollDevices("b", createDevice("d1", "h1", "s2", ""), createDevice("d2", "h2", "s2", ""));

        assertThat(decision.hasRefusal()).isFalse();
        assertThat(state.getDirectory().getRecord(0).getSubstation()).isEqualTo("s2");
        assertThat(state.getDirectory().getFinalRegion(0)).isEqualTo("a");
        assertThat(state.getOutbox().countChanges(List.of("a"), Long.MAX_VALUE)).isEqualTo(2);
        assertThat(CELLS).map(state.getDirectory()::countDevices).containsExactly(1, 1, 0);
        assertThat(enrollDevices("south", createDevice("d1", "h1", "s1", "")).hasRefusal())
                .isTrue();
    }

    private List<String> placeDevices(DeviceRecord... devices) {
        var placement = new CellPlacement(state.getDirectory(), CELLS);
        placement.addDevices(RecordColumns.copyOf(List.of(devices)));
        placement.assignCells(Set.of());
        return IntStream.range(0, devices.length)
                .map(placement::findCellIndex)
                .mapToObj(CELLS::get)
                .toList();
    }

    private Decision enrollDevices(String cell, DeviceRecord... devices) {
        return CenterReplica.parseDecision(state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRegion(cell)
                        .addAllSiblingCells(CELLS.contains(cell) ? CELLS : List.of())
                        .addAllDevices(List.of(devices)))
                .build()));
    }

    private static DeviceRecord createDevice(String deviceId, String homeId, String substation, String vendorGroup) {
        return DeviceRecord.newBuilder()
                .setDeviceId(deviceId)
                .setHomeId(homeId)
                .setSubstation(substation)
                .setConnector(vendorGroup.isEmpty() ? "" : "acme")
                .setVendorGroup(vendorGroup)
                .build();
    }
}

package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.OperatorRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Interleaves the center's and the regions' own operations with single deliveries, rebuilds and restores. */
class CoverageHistoryTest {
    private static final List<String> DEVICE_IDS = List.of("d0", "d1", "d2");
    private static final List<String> HOME_IDS = List.of("h1", "h2", "h3");

    private final CenterFixture center = new CenterFixture();

    /** By device: the restrictions that an owner has applied to it, and that no operator has removed for it. */
    private final SetMultimap<String, String> expectedIds = LinkedHashMultimap.create();

    /** While a regional removal spreads, a device may be covered briefly, so these gain no further expectation. */
    private final Set<String> narrowedIds = new HashSet<>();

    private final List<String> history = new ArrayList<>();
    private Map<String, List<SnapshotPart>> cellBackups = Map.of();

    private enum Operation {
        IMPORT,
        MOVE,
        REMOVE,
        EXEMPT,
        EXEMPT_LOCALLY,
        UNCOVER_LOCALLY,
        DELIVER,
        BACK_UP,
        REBUILD_CELL,
        RESTORE_CELL,
        RESTORE_CENTER
    }

    @Property(seed = "1", tries = 300)
    void keepsEveryCoverageUntilItsRemoval(@ForAll long seed) {
        var random = new Random(seed);
        var run = new CoverageHistoryTest();
        run.applyOperation(Operation.BACK_UP, random);
        for (int step = 0; step < 70; step++) {
            Operation drawn = drawElement(List.of(Operation.values()), random);
            run.applyOperation(
                    drawElement(List.of(drawn, drawn, Operation.IMPORT, Operation.DELIVER, Operation.DELIVER), random),
                    random);
        }
    }

    private void applyOperation(Operation operation, Random random) {
        String deviceId = drawElement(DEVICE_IDS, random);
        String homeId = drawElement(HOME_IDS, random);
        String region = drawElement(CenterFixture.REGIONS, random);
        Restriction.Builder restriction = Restriction.newBuilder()
                .setRestrictionId("x" + history.size())
                .addAllHomeIds(ImmutableSet.of(homeId, drawElement(HOME_IDS, random)));
        history.add(
                "%d %s %s %s %s".formatted(history.size(), operation, region, deviceId, restriction.getHomeIdsList()));
        switch (operation) {
            case IMPORT -> center.importDevices(region, homeId, deviceId);
            case MOVE, REMOVE ->
                center.submitRequest(OperatorRequest.newBuilder()
                        .setReleaseDevices(ReleaseDevices.newBuilder()
                                .addDeviceIds(deviceId)
                                .setDestinationRegion(operation == Operation.MOVE ? region : "")));
            case EXEMPT -> center.submitRequest(OperatorRequest.newBuilder().setAddRestriction(restriction));
            case EXEMPT_LOCALLY ->
                center.applyLocalAction(region, LocalAction.newBuilder().setAddRestriction(restriction));
            case UNCOVER_LOCALLY ->
                listRestrictionIds(region, deviceId).stream().findFirst().ifPresent(id -> uncoverDevices(region, id));
            case DELIVER -> center.deliverNextItem(region);
            case BACK_UP -> {
                center.archiveCenter();
                cellBackups = Maps.toMap(
                        CenterFixture.REGIONS,
                        site -> center.getCell(site).captureSnapshot().toList());
            }
            case REBUILD_CELL, RESTORE_CELL -> {
                // An action that has not reached the center is lost with its cell.
                center.mergeLocalActions(region);
                center.submitRequest(OperatorRequest.newBuilder()
                        .setRebuildCell(
                                operation == Operation.REBUILD_CELL
                                        ? center.createCell(region, "cell-" + history.size())
                                        : center.restoreCell(region, cellBackups.get(region))));
                center.sendEpoch(region);
                deliverAllItems();
            }
            case RESTORE_CENTER -> center.restoreCenter();
        }
        center.nowMillis += 1000;
        checkCoverage();
    }

    private void deliverAllItems() {
        while (CenterFixture.REGIONS.stream().anyMatch(center::deliverNextItem)) {
            checkCoverage();
        }
    }

    private void uncoverDevices(String region, String restrictionId) {
        history.add("uncovered " + restrictionId);
        narrowedIds.add(restrictionId);
        DEVICE_IDS.stream()
                .filter(deviceId -> center.findOwners(deviceId).contains(region))
                .forEach(deviceId -> expectedIds.remove(deviceId, restrictionId));
        center.applyLocalAction(region, LocalAction.newBuilder().setNarrowRestrictionId(restrictionId));
    }

    private void checkCoverage() {
        for (String deviceId : DEVICE_IDS) {
            for (String owner : center.findOwners(deviceId)) {
                if (center.getCell(owner).isDispatchEnabled()) {
                    List<String> actualIds = listRestrictionIds(owner, deviceId);
                    assertThat(expectedIds.get(deviceId))
                            .as(() -> deviceId + " in " + owner + " after\n" + String.join("\n", history))
                            .isSubsetOf(actualIds);
                    expectedIds.putAll(deviceId, Sets.difference(Set.copyOf(actualIds), narrowedIds));
                }
            }
        }
    }

    private List<String> listRestrictionIds(String region, String deviceId) {
        return Lists.transform(
                center.getCell(region).findRestrictions(center.getCellIndex(region, deviceId)),
                Restriction::getRestrictionId);
    }

    private static <T> T drawElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}

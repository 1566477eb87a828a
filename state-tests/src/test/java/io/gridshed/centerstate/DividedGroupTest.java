package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.VendorGroups;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** A region that has a member of a vendor's group knows all of its members, wherever they are. */
class DividedGroupTest {
    private static final int DEVICE_COUNT = 8;

    private CenterFixture center = new CenterFixture();

    @Test
    void tellsTheDestinationOfTheOtherMembersBeforeItGetsOne() {
        IntStream.range(0, 3).forEach(index -> importDevice("d" + index, "north", "acme", "g"));
        center.deliverAllItems();
        releaseDevice("d0", "south");
        center.deliverNextItem("north");

        while (!center.findOwners("d0").contains("south")) {
            assertThat(center.deliverNextItem("south")).isTrue();
        }

        assertThat(listKnownMembers("south", "d0")).containsExactlyInAnyOrder("d0", "d1", "d2");
    }

    @Test
    void keepsAMemberThatHasLeftTheConnectorUntilItIsTakenOutThere() {
        IntStream.range(0, 2).forEach(index -> importDevice("d" + index, "north", "acme", "g"));
        importDevice("d0", "north", "bolt", "h");
        importDevice("d0", "north", "crest", "");
        center.deliverAllItems();
        center.archiveCenter();
        center.restoreCenter();
        importDevice("d2", "south", "acme", "g");
        center.rebuildCell("north");
        center.deliverAllItems();
        assertThat(listKnownMembers("north", "d1")).containsExactlyInAnyOrder("d0", "d1", "d2");
        assertThat(listKnownMembers("south", "d2")).containsExactlyInAnyOrder("d0", "d1", "d2");

        importDevice("d0", "north", "acme", "");
        center.deliverAllItems();
        assertThat(listKnownMembers("north", "d1")).containsExactlyInAnyOrder("d1", "d2");
        assertThat(listKnownMembers("south", "d2")).containsExactlyInAnyOrder("d1", "d2");
    }

    @Test
    void keepsTheProtectionOfAnExemptDeviceThatSharedAGroupsNameInVersion5() {
        center = new CenterFixture(6);
        center.formatVersion = 5;
        importDevice("d0", "north", "acme", "g");
        importDevice("d1", "north", "bolt", "g");
        importDevice("d2", "north", "bolt", "g");
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("r1").addDeviceIds("d1")));

        center.formatVersion = 6;
        importDevice("d3", "north", "acme", "");
        center.deliverAllItems();

        assertThat(listKnownMembers("north", "d0")).containsExactlyInAnyOrder("d0", "d1");
    }

    @Test
    void excludesAGroupOfTheSameNameOnlyWhileAnOptOutOfVersion5Lasts() {
        convertWithRestriction(RestrictionKind.RESTRICTION_KIND_OPT_OUT);
        assertThat(isCommandable("d0")).isFalse();
        importDevice("d1", "north", "bolt", "g");
        center.archiveCenter();
        center.restoreCenter();
        center.rebuildCell("north");
        assertThat(isCommandable("d0")).isFalse();

        removeRestriction();

        assertThat(isCommandable("d0")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"'', true", "'', false", "south, true", "south, false"})
    void excludesAGroupOfTheSameNameAfterAnExemptDeviceHasLeftTheRegion(String destination, boolean isExemptBefore) {
        center = new CenterFixture(6);
        center.formatVersion = 5;
        importDevice("d0", "north", "acme", "g");
        importDevice("d1", "north", "bolt", "g");
        center.deliverAllItems();
        center.formatVersion = 6;
        importDevice("d2", "north", "acme", "");
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isTrue();
        var exemption = OperatorRequest.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r1")
                        .setAcceptsUnenrolled(true)
                        .addDeviceIds("d1"));
        if (isExemptBefore) {
            center.submitRequest(exemption);
        }
        releaseDevice("d1", destination);
        center.deliverAllItems();
        if (!isExemptBefore) {
            center.submitRequest(exemption);
            center.deliverAllItems();
        }
        assertThat(isCommandable("d0")).isFalse();
        center.archiveCenter();
        center.restoreCenter();
        center.rebuildCell("north");
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isFalse();

        importDevice("d1", "south", "bolt", "");
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isFalse();

        importDevice("d1", "south", "acme", "");
        center.deliverAllItems();

        assertThat(isCommandable("d0")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exempt move",
                "move exempt",
                "move exemptLocally",
                "exempt clear",
                "clear exempt",
                "exempt regroup"
            })
    void excludesAGroupOfTheSameNameWhereverItIsAndAfterAnImport(String steps) {
        convertAmbiguousGroups("north");
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "exempt" -> addExemption();
                case "exemptLocally" -> {
                    center.applyLocalAction("north", LocalAction.newBuilder().setAddRestriction(createExemption()));
                    center.mergeLocalActions("north");
                }
                case "move" -> releaseDevice("d0", "south");
                case "clear" -> importDevice("d1", "north", "", "");
                default -> importDevice("d1", "north", "bolt", "h");
            }
            center.deliverAllItems();
        }
        assertThat(isCommandable("d0")).isFalse();
        center.restoreCenter();
        center.rebuildCell("north");
        center.rebuildCell("south");
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isFalse();

        importDevice("d1", "north", "acme", "");
        center.deliverAllItems();

        assertThat(isCommandable("d0")).isTrue();
    }

    @Test
    void excludesAGroupOfTheSameNameThatWasInAnotherRegionAtTheUpgrade() {
        convertAmbiguousGroups("south");
        assertThat(isCommandable("d0")).isTrue();

        addExemption();
        center.deliverAllItems();

        assertThat(isCommandable("d0")).isFalse();
    }

    @Test
    void excludesNoGroupInAnotherRegionForGoodAfterAnOptOut() {
        convertAmbiguousGroups("south");

        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(createExemption().setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)));
        center.deliverAllItems();

        assertThat(center.state.getDirectory().getRecord(1).getFormerGroupsList())
                .isEmpty();
    }

    @Test
    void excludesNoGroupOfTheSameNameForAnUnrestrictedDevice() {
        convertAmbiguousGroups("north");
        releaseDevice("d0", "south");
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isTrue();

        importDevice("d1", "north", "bolt", "h");
        center.deliverAllItems();

        assertThat(isCommandable("d0")).isTrue();
    }

    @Test
    void excludesAGroupOfTheSameNameInAnotherRegionAtALocalExemption() {
        convertAmbiguousGroups("south");
        finalizeUpgrade();

        center.applyLocalAction("north", LocalAction.newBuilder().setAddRestriction(createExemption()));

        assertThat(isCommandable("d0")).isFalse();
    }

    @Test
    void excludesAGroupOfTheFormerNameIfADeviceIsRegroupedBeforeItsExemption() {
        convertAmbiguousGroups("north");
        importDevice("d1", "north", "bolt", "h");
        finalizeUpgrade();

        addExemption();
        center.deliverAllItems();

        assertThat(isCommandable("d0")).isFalse();
    }

    @Test
    void suspendsAnAmbiguousGroupThatWasEmptiedAndFilledAgain() {
        convertAmbiguousGroups("south");
        finalizeUpgrade();

        importDevice("d0", "south", "acme", "");
        importDevice("d3", "south", "acme", "g");
        center.deliverAllItems();

        assertThat(isEligible("d0")).isTrue();
        assertThat(isCommandable("d3")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void resumesOnlyTheGroupWhoseListEqualsItsMembers(String acmeRegion) {
        convertAmbiguousGroups(acmeRegion);
        addExemption();
        finalizeUpgrade();
        removeRestriction();
        importList("acme", "g", List.of("d0", "d1"));
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isFalse();

        importList("acme", "g", List.of("d0"));
        center.deliverAllItems();
        assertThat(isCommandable("d0")).isTrue();
        assertThat(isCommandable("d1")).isFalse();

        importList("bolt", "g", List.of("d1"));
        center.deliverAllItems();
        assertThat(isCommandable("d1")).isTrue();
    }

    @Test
    void suspendsAGroupWhileItsListHasAnUnenrolledDevice() {
        importDevice("d0", "north", "acme", "g");
        importList("acme", "g", List.of("d0", "d1"));
        center.deliverAllItems();
        assertThat(isEligible("d0")).isFalse();

        importDevice("d1", "north", "acme", "g");
        center.deliverAllItems();
        assertThat(isEligible("d0")).isTrue();

        importDevice("d1", "north", "acme", "");
        center.deliverAllItems();
        assertThat(isEligible("d0")).isFalse();
    }

    /** The model keeps each group's last list. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void suspendsInEveryCellExactlyTheGroupsThatDifferFromTheirLists(long seed) {
        var random = new Random(seed);
        Map<VendorGroup, Set<String>> listsByGroup = new HashMap<>();
        for (int step = 0; step < 80; step++) {
            String deviceId = "d" + random.nextInt(DEVICE_COUNT);
            String region = CenterFixture.REGIONS.get(random.nextInt(CenterFixture.REGIONS.size()));
            VendorGroup group = VendorGroups.createGroup(
                    random.nextInt(4) == 0 ? "bolt" : "acme", random.nextBoolean() ? "g" : "h");
            center.nowMillis += 60_000;
            switch (random.nextInt(16)) {
                case 0, 1 -> releaseDevice(deviceId, random.nextInt(4) == 0 ? "" : region);
                case 2 -> center.rebuildCell(region);
                case 3 -> {
                    center.archiveCenter();
                    center.restoreCenter();
                }
                case 4, 5 -> center.deliverNextItem(region);
                case 6, 7 -> checkSuspensions(listsByGroup);
                case 8, 9, 10 -> {
                    Set<String> listedIds = findMemberIds(group);
                    if (random.nextInt(3) == 0) {
                        listedIds.add(deviceId);
                    }
                    listsByGroup.put(group, listedIds);
                    importList(group.getConnector(), group.getName(), listedIds);
                }
                default ->
                    importDevice(deviceId, region, group.getConnector(), random.nextInt(4) == 0 ? "" : group.getName());
            }
        }
        checkSuspensions(listsByGroup);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void keepsEveryRegionsMembersEqualToTheDirectorys(long seed) {
        var random = new Random(seed);
        center.archiveCenter();
        for (int step = 0; step < 60; step++) {
            String deviceId = "d" + random.nextInt(DEVICE_COUNT);
            String region = CenterFixture.REGIONS.get(random.nextInt(CenterFixture.REGIONS.size()));
            center.nowMillis += 60_000;
            switch (random.nextInt(16)) {
                case 0, 1, 2 -> releaseDevice(deviceId, region);
                case 3 -> releaseDevice(deviceId, "");
                case 4 -> center.rebuildCell(region);
                case 5 -> center.restoreCenter();
                case 6, 7 -> center.deliverNextItem(region);
                case 8, 9 -> checkMembers();
                default ->
                    importDevice(
                            deviceId,
                            region,
                            random.nextInt(4) == 0 ? "bolt" : "acme",
                            List.of("", "g", "h").get(random.nextInt(3)));
            }
        }
        checkMembers();
    }

    static LongStream streamSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("gridshed.seedCount", 50));
    }

    private void convertWithRestriction(RestrictionKind kind) {
        center = new CenterFixture(6);
        center.formatVersion = 5;
        importDevice("d0", "north", "acme", "g");
        importDevice("d1", "north", "bolt", "g");
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r1")
                        .setKind(kind)
                        .addDeviceIds("d1")));
        center.deliverAllItems();
        center.formatVersion = 6;
        importDevice("d2", "north", "acme", "");
        center.deliverAllItems();
    }

    /** Device d1 of bolt may be in acme's group of d0. */
    private void convertAmbiguousGroups(String acmeRegion) {
        center = new CenterFixture(6);
        center.formatVersion = 5;
        importDevice("d0", acmeRegion, "acme", "g");
        importDevice("d1", "north", "bolt", "g");
        center.deliverAllItems();
        center.formatVersion = 6;
        importDevice("d2", "north", "acme", "");
        center.deliverAllItems();
        center.archiveCenter();
    }

    private static Restriction.Builder createExemption() {
        return Restriction.newBuilder().setRestrictionId("r1").addDeviceIds("d1");
    }

    private void addExemption() {
        center.submitRequest(OperatorRequest.newBuilder().setAddRestriction(createExemption()));
    }

    private void removeRestriction() {
        center.submitRequest(OperatorRequest.newBuilder().setRemoveRestrictionId("r1"));
        center.deliverAllItems();
    }

    /** Returns whether a device that is the only member of its group is eligible, and the group has no other recipient. */
    private boolean isCommandable(String deviceId) {
        String region = center.findOwners(deviceId).getFirst();
        return listKnownMembers(region, deviceId).size() == 1 && isEligible(deviceId);
    }

    private void checkMembers() {
        center.deliverAllItems();
        DeviceDirectory directory = center.state.getDirectory();
        for (int index = 0; index < directory.getDeviceCount(); index++) {
            var device = directory.getRecord(index);
            if (!directory.isRemoved(index) && !device.getVendorGroup().isEmpty()) {
                assertThat(listKnownMembers(directory.getRegion(index), device.getDeviceId()))
                        .as("members of the group of device_id=%s", device.getDeviceId())
                        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, directory.getDeviceCount())
                                .mapToObj(directory::getRecord)
                                .filter(other -> (other.getVendorGroup().equals(device.getVendorGroup())
                                                && other.getConnector().equals(device.getConnector()))
                                        || other.getFormerGroupsList()
                                                .contains(VendorGroups.createGroup(
                                                        device.getConnector(), device.getVendorGroup())))
                                .map(other -> other.getDeviceId())
                                .toList());
            }
        }
    }

    private List<String> listKnownMembers(String region, String deviceId) {
        DeviceRegistry registry = center.getCell(region).getRegistry();
        VendorGroups groups = registry.getVendorGroups();
        return groups.findRecipients(groups.getGroup(registry.findDeviceIndex(deviceId))).stream()
                .mapToObj(registry::getDeviceId)
                .toList();
    }

    /** An enrolled device stays in its region. */
    private void importDevice(String deviceId, String newRegion, String connector, String vendorGroup) {
        DeviceDirectory directory = center.state.getDirectory();
        int index = directory.findDeviceIndex(deviceId);
        DeviceBatch.Builder batch = DeviceBatch.newBuilder()
                .setRegion(
                        index < 0 || directory.getFinalRegion(index).isEmpty()
                                ? newRegion
                                : directory.getFinalRegion(index));
        batch.addDevicesBuilder()
                .setDeviceId(deviceId)
                .setRatedWatts(1000)
                .setConnector(connector)
                .setExpiryEnforcer(ExpiryEnforcer.VENDOR.ordinal())
                .setVendorGroup(vendorGroup);
        center.applyEntry(CenterEntry.newBuilder().setImportDevices(batch));
    }

    private void releaseDevice(String deviceId, String destination) {
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
    }

    private void finalizeUpgrade() {
        center.deliverAllItems();
        center.formatVersion = 7;
        for (String region : CenterFixture.REGIONS) {
            CellStateMachine cell = center.getCell(region);
            assertThat(cell.isAtLeastVersion7()).isFalse();
            center.applyAtCell(region, CellStateMachine.createEntry(0));
        }
        center.state.applyEntry(CenterEntry.newBuilder().setFormatVersion(7).build());
        center.deliverAllItems();
    }

    private void importList(String connector, String name, Collection<String> deviceIds) {
        OperatorRequest.Builder request = OperatorRequest.newBuilder();
        request.getImportVendorGroupsBuilder()
                .addGroupsBuilder()
                .setGroup(VendorGroups.createGroup(connector, name))
                .addAllDeviceIds(deviceIds);
        center.submitRequest(request);
    }

    private Set<String> findMemberIds(VendorGroup group) {
        DeviceDirectory directory = center.state.getDirectory();
        return IntStream.range(0, directory.getDeviceCount())
                .mapToObj(directory::getRecord)
                .filter(device -> device.getConnector().equals(group.getConnector())
                        && device.getVendorGroup().equals(group.getName()))
                .map(DeviceRecord::getDeviceId)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void checkSuspensions(Map<VendorGroup, Set<String>> listsByGroup) {
        checkMembers();
        DeviceDirectory directory = center.state.getDirectory();
        for (int index = 0; index < directory.getDeviceCount(); index++) {
            String deviceId = directory.getDeviceId(index);
            VendorGroup group = directory.getVendorGroups().getGroup(index);
            if (!directory.isRemoved(index)) {
                String region = directory.getRegion(index);
                assertThat(center.getCell(region)
                                .findAmbiguityExclusions(
                                        "E1", RoaringBitmap.bitmapOf(center.getCellIndex(region, deviceId)))
                                .isEmpty())
                        .as("device_id=%s is not suspended", deviceId)
                        .isEqualTo(!listsByGroup.containsKey(group)
                                || listsByGroup.get(group).equals(findMemberIds(group)));
            }
        }
    }

    private boolean isEligible(String deviceId) {
        String region = center.findOwners(deviceId).getFirst();
        return center.getCell(region)
                .findEligibleDevices(EventSpec.newBuilder().setEventId("E1").build(), center.nowMillis + 3_600_000)
                .contains(center.getCellIndex(region, deviceId));
    }
}

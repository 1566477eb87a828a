package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createDevice;
import static io.gridshed.cellstate.CellFixture.createEpoch;
import static io.gridshed.cellstate.CellFixture.createExemption;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class OwnershipTest {
    private final CellFixture source = createRegion(5, 3);
    private final CellFixture destination = createRegion(2, 0);

    @Test
    void refusesEnrollmentUntilOwnCellGetsEpoch() {
        var rebuilt = new CellFixture();
        rebuilt.applyEntry(entry -> entry.setInitializeCellId("rebuilt"));

        assertThat(rebuilt.applyChange(change -> change.setSetEpoch(createEpoch(5)))
                        .getRejection())
                .isEqualTo(Rejection.REJECTION_WRONG_CELL);
        assertThat(rebuilt.enrollDevices(List.of(createDevice(0).build())).getRejection())
                .isEqualTo(Rejection.REJECTION_NO_EPOCH);
    }

    @Test
    void refusesWholeBatchWithOneInvalidRecord() {
        ControlResult result = source.enrollDevices(List.of(
                createDevice(3).build(), createDevice(4).setDeviceType(9).build()));

        assertThat(result.getDetail()).isEqualTo("device_type=9 is outside 0..3");
        assertThat(source.state.getRegistry().getDeviceCount()).isEqualTo(3);
    }

    @Test
    void ignoresLateChangeFromDeposedCenterLeader() {
        source.enrollDevices(List.of(createDevice(0).setRatedWatts(2000).build()));
        source.centerSequence -= 2;

        ControlResult result = source.enrollDevices(List.of(createDevice(0).build()));

        assertThat(result.getRejection()).isEqualTo(Rejection.REJECTION_NONE);
        assertThat(source.state.getRegistry().getRatedWatts(0)).isEqualTo(2000);
    }

    @Test
    void releasesCurtailedDeviceOnlyIfUpdateChangesItsCommand() {
        source.startEvent("E1", 0, 1, 2);

        source.enrollDevices(List.of(
                createDevice(0).setComfortMaximumTenths(260).build(),
                createDevice(1).setRatedWatts(5).build(),
                createDevice(2).build()));

        assertThat(source.getCurtailedDevices()).containsExactly(1, 2);
        source.addDevices("E1", 0);
        assertThat(source.getDesiredState(0).comfortLimit()).isEqualTo(new ComfortLimit(0, 260));
    }

    @Test
    void neverLowersKeyGeneration() {
        source.enrollDevices(List.of(createDevice(0).setKeyGeneration(3).build()));
        source.enrollDevices(List.of(createDevice(0).setKeyGeneration(1).build()));

        assertThat(source.state.getRegistry().getKeyGeneration(0)).isEqualTo(3);
    }

    @Test
    void movesRestrictionsAndUsageWithDevices() {
        source.startEvent("E1", 0, 1, 2);
        source.addRestriction(createExemption("x", "d0"));
        source.reportOptOut(1, 4, true);
        source.advanceBy(Duration.ofSeconds(10));

        List<TransferRecord> records = releaseDevices(source, "south", "d0", "d1", "d2");
        adoptDevices(destination, 6, records);
        destination.advanceTo(records.getFirst().getTransferMillis());
        destination.startEvent("E2", 0, 1, 2);

        assertThat(source.getCurtailedDevices()).isEmpty();
        assertThat(source.state.getRegistry().getDestinationRegion(2)).isEqualTo("south");
        assertThat(destination.getCurtailedDevices()).containsExactly(2);
        assertThat(destination.getDesiredState(0).sequenceNumber())
                .isGreaterThan(source.getDesiredState(0).sequenceNumber());
        DeviceRegistry registry = destination.state.getRegistry();
        assertThat(registry.getOptOutCounter(1)).isEqualTo(4);
        assertThat(registry.getSeasonEventCount(2)).isEqualTo(2);
        assertThat(registry.getLastCurtailmentEndMillis(2)).isEqualTo(START_MILLIS + 10_000);
    }

    @Test
    void refusesAdoptionUnderEpochDrawnBeforeRelease() {
        ControlResult result = adoptDevices(destination, 5, releaseDevices(source, "south", "d0"));

        assertThat(result.getRejection()).isEqualTo(Rejection.REJECTION_STALE_EPOCH);
        assertThat(destination.state.getRegistry().getDeviceCount()).isZero();
    }

    @Test
    void returnsSameRecordsForRepeatedRelease() {
        List<TransferRecord> records = releaseDevices(source, "south", "d0");
        source.advanceBy(Duration.ofSeconds(10));
        source.centerSequence--;

        assertThat(releaseDevices(source, "south", "d0")).hasSize(1).isEqualTo(records);
    }

    @ParameterizedTest
    @CsvSource({"true, 60", "false, 660"})
    void endsThePeriodAtTheFirstBoundaryAfterTheLastPossibleCurtailment(boolean isConfirmed, int endSeconds) {
        source.intervalSeconds = 60;
        source.confirmsDepartures = isConfirmed;
        source.startEvent("E1", 0);
        source.advanceBy(Duration.ofSeconds(10));

        assertThat(releaseDevices(source, "south", "d0", "d1"))
                .extracting(TransferRecord::getTransferMillis)
                .containsExactly(START_MILLIS + endSeconds * 1000L, START_MILLIS + 60_000);
    }

    @Test
    void selectsAnAdoptedDeviceOnlyFromTheStartOfItsPeriod() {
        List<TransferRecord> records = releaseDevices(source, "south", "d0");
        adoptDevices(destination, 6, records);
        destination.advanceTo(records.getFirst().getTransferMillis() - 1);
        destination.startEvent("E1", 0);
        assertThat(destination.getCurtailedDevices()).isEmpty();

        destination.advanceBy(Duration.ofMillis(1));
        assertThat(destination.addDevices("E1", 0).getAddedCount()).isOne();
    }

    @Test
    void takesNoLaterReadingUntilAnEndThatFollowsTheReleaseIsCommitted() {
        long staleIndex = source.state.getAppliedIndex();
        source.applyEntry(entry -> entry.getRegistryChangeBuilder()
                .setCenterSequence(++source.centerSequence)
                .getReleaseDevicesBuilder()
                .addDeviceIds("d0"));
        DeviceRegistry registry = source.state.getRegistry();

        closePeriod(staleIndex, START_MILLIS + 60_000);
        assertThat(registry.getOwnershipEndMillis(0)).isEqualTo(START_MILLIS);

        closePeriod(staleIndex + 1, START_MILLIS + 120_000);
        closePeriod(staleIndex + 1, START_MILLIS + 180_000);
        assertThat(registry.getOwnershipEndMillis(0))
                .isEqualTo(START_MILLIS + 120_000)
                .isEqualTo(registry.findTransferRecord(0).orElseThrow().getTransferMillis());
    }

    @Test
    void renumbersAnOwnedDeviceThatIsAdoptedAgainUnderAHigherEpoch() {
        List<TransferRecord> records = releaseDevices(source, "south", "d0");
        adoptDevices(destination, 6, records);
        adoptDevices(destination, 8, records);

        assertThat(destination.getDesiredState(0).sequenceNumber().epoch()).isEqualTo(8);
    }

    @Test
    void reenrollsRemovedDeviceOnlyByAdoption() {
        List<TransferRecord> records = releaseDevices(source, "", "d1");

        assertThat(source.enrollDevices(List.of(createDevice(1).build())).getSkippedDeviceIdsList())
                .containsExactly("d1");
        adoptDevices(source, 6, records);

        assertThat(source.state.getRegistry().isOwned(1)).isTrue();
        assertThat(source.getDesiredState(1).sequenceNumber().epoch()).isEqualTo(6);
    }

    @Test
    void dispatchesNothingUntilRebuildFinishes() {
        source.startEvent("E1", 0);

        source.applyChange(change -> change.setSetEpoch(createEpoch(9).setIsRebuild(true)));

        assertThat(source.getDesiredStates())
                .allMatch(state ->
                        !state.isCurtailment() && state.sequenceNumber().epoch() == 9);
        assertThat(source.addDevices("E1", 1).getRejection()).isEqualTo(Rejection.REJECTION_REBUILDING);
        source.applyChange(change -> change.setFinishRebuild(FinishRebuild.getDefaultInstance()));
        assertThat(source.addDevices("E1", 1).getAddedCount()).isEqualTo(1);
    }

    private void closePeriod(long observedLogIndex, long endMillis) {
        source.applyEntry(entry -> entry.getCloseOwnershipBuilder()
                .setObservedLogIndex(observedLogIndex)
                .addCohortsBuilder()
                .setEndMillis(endMillis)
                .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0))));
    }

    private static List<TransferRecord> releaseDevices(
            CellFixture region, String destinationRegion, String... deviceIds) {
        return region.applyChange(change -> change.setReleaseDevices(ReleaseDevices.newBuilder()
                        .addAllDeviceIds(List.of(deviceIds))
                        .setDestinationRegion(destinationRegion)))
                .getTransferRecordsList();
    }

    @CanIgnoreReturnValue
    private static ControlResult adoptDevices(CellFixture region, long epoch, List<TransferRecord> records) {
        return region.applyChange(change ->
                change.setAdoptDevices(AdoptDevices.newBuilder().setEpoch(epoch).addAllRecords(records)));
    }
}

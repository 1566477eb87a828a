package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Rate;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.payments.EventEntitlements;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.payments.SeasonEntitlements;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.ParallelMapper;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/**
 * Devices 2 and 3 are in home h1, and devices 0 and 4 are the thermostats. An event from minute 30 to 40 selects devices 0 and 2 at
 * minute 0.
 */
class UnconfirmedCommandCreditTest {
    private static final int DEVICE_COUNT = 6;
    private static final int EVENT_CENTS = 100;
    private static final int SEASON_CENTS = 2500;

    private final CellFixture region = CellFixture.createRegion(1, DEVICE_COUNT);
    private int reportedCurtailedSeconds;
    private int shedWhPerMinute;
    private int rampInMinutes;
    private long commandIndex;
    private List<LogGap> gaps = List.of();

    /** Returns the applied index of a reading by its offset from the start. 0 is a reading without a status. */
    private IntToLongFunction getAppliedIndex = _ -> 0;

    @Test
    @ExpectedToFail(
            value = "A curtailment period earns the credits, confirmed or not",
            withExceptions = AssertionError.class)
    void paysNoCreditForADeviceThatWasNeverToPrecoolIfTheEventIsCancelled() {
        selectDevices(/* precoolMinutes= */ 20);
        region.advanceTo(toMillis(15));
        region.deliverEvent(createSpec(20).setRevision(2).setIsCancelled(true));

        assertThat(computeCents("h0", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        assertThat(computeCents("h1", MeterSource.DEVICES)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "A curtailment period earns the credits, confirmed or not",
            withExceptions = AssertionError.class)
    void paysNoCreditForASelectedDeviceThatIsOfflineThroughout() {
        runEventWithOfflineDevices(2, 3);

        assertThat(computeCents("h0", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        assertThat(computeCents("h1", MeterSource.DEVICES)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void paysTheCreditIfAnotherDeviceOfTheHomeIsOnline(MeterSource source) {
        runEventWithOfflineDevices(2);

        assertThat(computeCents("h1", source)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
    }

    @Test
    @ExpectedToFail(
            value = "A curtailment period earns the credits, confirmed or not",
            withExceptions = AssertionError.class)
    void paysNoCreditForAHomeThatOptsOutBeforeTheStart() {
        selectDevices(/* precoolMinutes= */ 0);
        region.advanceTo(toMillis(29));
        region.reportOptOut(2, 1, /* isOptedOut= */ true);
        region.reportOptOut(3, 1, /* isOptedOut= */ true);
        region.advanceTo(toMillis(31));

        assertThat(computeCents("h1", MeterSource.DEVICES)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"DEVICES, 60", "DEVICES, 0", "PREMISES, 60", "PREMISES, 0"})
    void paysAnOfflineDeviceThatObeysWithOrWithoutStatuses(MeterSource source, int curtailedSeconds) {
        runEventWithOfflineDevices(2, 3);
        shedWhPerMinute = 60;
        reportedCurtailedSeconds = curtailedSeconds;

        assertThat(computeCents("h1", source)).isEqualTo(600 + EVENT_CENTS + SEASON_CENTS);
    }

    @ParameterizedTest
    @EnumSource
    void paysTheCreditsOfAHomeThatOptsOutDuringTheRampIn(MeterSource source) {
        rampInMinutes = 10;
        selectDevices(/* precoolMinutes= */ 0);
        region.confirmStates(2);
        IntStream.rangeClosed(1, 29).forEach(minute -> region.advanceTo(toMillis(minute)));
        region.reportOptOut(2, 1, /* isOptedOut= */ true);
        region.reportOptOut(3, 1, /* isOptedOut= */ true);
        region.advanceTo(toMillis(31));

        assertThat(computeCents("h1", source)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void paysNoCreditIfTheReadingsShowThatTheCommandNeverArrived(int rampMinutes) {
        rampInMinutes = rampMinutes;
        runEventWithOfflineDevices(2, 3);
        getAppliedIndex = _ -> commandIndex - 1;

        assertThat(computeCents("h0", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        assertThat(computeCents("h1", MeterSource.DEVICES)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void paysTheCreditIfTheCommandNeverArrivedButADeviceOfTheHomeIsOnline(int offlineDeviceIndex) {
        runEventWithOfflineDevices(offlineDeviceIndex);
        getAppliedIndex = _ -> commandIndex - 1;

        assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
    }

    /** The offsets are the first of the ramp-in, and the first and last of the window. */
    @ParameterizedTest
    @ValueSource(ints = {-10, 0, 9})
    void paysTheCreditUnlessEveryReadingHasAnOlderIndex(int exceptionOffset) {
        rampInMinutes = 10;
        runEventWithOfflineDevices(2, 3);

        for (long index : new long[] {0, commandIndex, commandIndex + 1, ReadingMarkers.ESTIMATE_INDEX}) {
            getAppliedIndex = offset -> offset == exceptionOffset ? index : commandIndex - 1;
            assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        }
    }

    @ParameterizedTest
    @CsvSource({"-1, 0, true", "-60, -50, false", "90, 95, false"})
    void paysTheCreditIfTheOlderIndexMayBeThatOfALostCommand(int lossMinute, int rebuildMinute, boolean isPaid) {
        runEventWithOfflineDevices(2, 3);
        getAppliedIndex = _ -> commandIndex - 1;
        gaps = List.of(LogGap.newBuilder()
                .setStartMillis(toMillis(lossMinute))
                .setEndMillis(toMillis(rebuildMinute))
                .build());

        assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(isPaid ? EVENT_CENTS + SEASON_CENTS : 0);
    }

    @Test
    void paysTheCreditIfAReadingWithAnOlderIndexReportsACurtailment() {
        runEventWithOfflineDevices(2, 3);
        getAppliedIndex = _ -> commandIndex - 1;
        reportedCurtailedSeconds = 1;

        assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
    }

    @Test
    void paysTheCreditOfEquipmentWhoseConnectorReportsAnOlderIndex() {
        region.enrollDevices(List.of(CellFixture.createDevice(2)
                .setExpiryEnforcer(ExpiryEnforcer.EQUIPMENT.ordinal())
                .build()));
        runEventWithOfflineDevices(2, 3);
        getAppliedIndex = _ -> commandIndex - 1;

        assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
    }

    @Test
    void paysAThermostatThatOnlyPrecooledBeforeItWentOffline() {
        selectDevices(/* precoolMinutes= */ 20);
        region.advanceTo(toMillis(5));
        markOffline(0, 1);
        IntStream.rangeClosed(6, 40).forEach(minute -> region.advanceTo(toMillis(minute)));

        getAppliedIndex = _ -> commandIndex;
        assertThat(computeCents("h0", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        getAppliedIndex = offset -> offset < 0 ? 0 : commandIndex - 1;
        assertThat(computeCents("h0", MeterSource.DEVICES)).isEqualTo(EVENT_CENTS + SEASON_CENTS);
        getAppliedIndex = _ -> commandIndex - 1;
        assertThat(computeCents("h0", MeterSource.DEVICES)).isZero();
    }

    /** The resident opts in again while the device is offline. The log equals that of a device that stays opted out. */
    @Test
    void paysADeviceThatObeysAfterALoggedOptOut() {
        selectDevices(/* precoolMinutes= */ 0);
        region.advanceTo(toMillis(29));
        region.reportOptOut(2, 1, /* isOptedOut= */ true);
        region.reportOptOut(3, 1, /* isOptedOut= */ true);
        region.advanceTo(toMillis(31));
        getAppliedIndex = _ -> commandIndex;
        shedWhPerMinute = 60;

        assertThat(computeCents("h1", MeterSource.DEVICES)).isEqualTo(600 + EVENT_CENTS + SEASON_CENTS);
    }

    private void runEventWithOfflineDevices(int... deviceIndexes) {
        selectDevices(/* precoolMinutes= */ 0);
        markOffline(deviceIndexes);
        IntStream.rangeClosed(1, 40).forEach(minute -> region.advanceTo(toMillis(minute)));
    }

    private void markOffline(int... deviceIndexes) {
        RoaringBitmap offline = RoaringBitmap.bitmapOf(deviceIndexes);
        region.applyEntry(entry -> entry.getPresenceBuilder()
                .setReportingDevices(Bitmaps.encodeBitmap(
                        RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT), offline))));
    }

    private void selectDevices(int precoolMinutes) {
        region.deliverEvent(createSpec(precoolMinutes));
        EventDesign.Builder design = EventDesign.newBuilder()
                .setOrderKey(1)
                .setSurveyMillis(region.nowMillis)
                .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT)));
        design.addStrataBuilder().setDeviceType(DeviceType.THERMOSTAT.name()).setFirstCell(SurveyCells.FIRST_HOME_CELL);
        region.applyRound(region.planRound("A", RoaringBitmap.bitmapOf(0, 2), new RoaringBitmap())
                .setDesign(design)
                .setNotBeforeMillis(toMillis(30 - rampInMinutes)));
        commandIndex = region.state.getAppliedIndex();
    }

    /** One Wh earns one cent. */
    private long computeCents(String homeId, MeterSource source) {
        region.advanceTo(toMillis(100));
        List<Rate> rates = List.of(Rate.newBuilder()
                .setProgram("standard")
                .setMicroUsdPerKwh(10_000_000)
                .setEventCents(EVENT_CENTS)
                .setSeasonCents(SEASON_CENTS)
                .setIsPremisesSource(source == MeterSource.PREMISES)
                .build());
        var measurements = new HomeMeasurements(rates, "default");
        for (ResultRow row : computeRows(source)) {
            if (source == MeterSource.DEVICES) {
                measurements.createAttributor().addDeviceRow(row, "standard", /* isMeasured= */ true);
            } else {
                measurements.createAttributor().addPremisesRow(row, "standard", /* isMeasured= */ true);
            }
        }
        var event = new EventEntitlements(measurements);
        var season = new SeasonEntitlements();
        season.addEvent(event, rates);
        int bucket = PaymentLedger.computeBucket(homeId);
        long cents = 0;
        for (LedgerLine line : Iterables.concat(event.listLines(bucket), season.listLines(bucket))) {
            cents += line.getEnergyCents() + line.getCreditCents();
        }
        return cents;
    }

    private List<ResultRow> computeRows(MeterSource source) {
        CellEvent event = region.getEvent("A");
        VerificationParameters parameters = region.createParameters("A", BaselineMethod.CONTROL_GROUP, 60);
        ParticipantPages pages = source == MeterSource.DEVICES
                ? new EventParticipants(
                        event,
                        List.of(),
                        region.state.getRegistry(),
                        parameters,
                        List.of(),
                        gaps,
                        this::loadStatuses,
                        ParallelMapper.SEQUENTIAL)
                : new HomeParticipants(
                        event,
                        List.of(),
                        region.state.getRegistry(),
                        parameters,
                        List.of(),
                        _ -> List.of(),
                        (_, _, _) -> null);
        var readings = new InMemoryReadings(
                IntStream.range(0, DEVICE_COUNT).mapToObj(this::createReadings).toList());
        return InMemoryResult.computeResult(parameters, pages.listParticipants(0, List.of()), readings).rows().stream()
                .flatMap(row ->
                        RowCodec.decodeRows(RowCodec.encodeFields(RowCodec.formatFields(row)), Manifest.FORMAT_VERSION)
                                .stream())
                .toList();
    }

    private DeviceReadings createReadings(int deviceIndex) {
        var readings = new DeviceReadings.Builder();
        for (int offset = -90; offset < 60; offset++) {
            boolean isCurtailed = deviceIndex == 2 && offset >= 0 && offset < 10;
            readings.acceptReading(offset, 60 - (isCurtailed ? shedWhPerMinute : 0), ReadingFlags.PRESENT);
        }
        return readings.buildReadings(deviceIndex);
    }

    private ReadingBlock loadStatuses(int firstIndex, int endIndex, IntervalRange intervals) {
        var block = new ReadingBlock(
                new ReadingQuery(0, firstIndex, endIndex, 0, intervals.countIntervals() * 60_000L).withAppliedIndexes(),
                60);
        for (int column = 0; column < intervals.countIntervals(); column++) {
            block.recordIndexes(firstIndex, column, 1, getAppliedIndex.applyAsLong(intervals.start() + column), 1);
            block.addReading(firstIndex, column, 0, reportedCurtailedSeconds, /* isImpossible= */ false);
        }
        return block;
    }

    private EventSpec.Builder createSpec(int precoolMinutes) {
        return CellFixture.createSpec("A", 1)
                .setStartMillis(toMillis(30))
                .setEndMillis(toMillis(40))
                .setRestoreWindowMillis(0)
                .setRampInMillis(rampInMinutes * 60_000L)
                .setPrecoolMillis(precoolMinutes * 60_000L);
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}

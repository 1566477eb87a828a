package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.payments.Rate;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.payments.EventEntitlements;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.ResultRow;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares each home's pay with that of a model, which knows where each device was in each minute, and whether it shed. The event
 * has two occurrences. Homes, programs and opt-outs change before it, during it, in its gap and up to 400 days after it.
 */
class RosterModelTest {
    private static final int SEED_COUNT = 300;
    private static final int DEVICE_COUNT = 16;
    /** The devices from this index on never change, so that the baseline is exact. */
    private static final int FIRST_CONTROL_INDEX = 14;

    private static final int MINUTE_WH = 60;
    private static final int EVENT_CENTS = 10_000_000;
    private static final int START_MINUTE = 4;
    private static final int STEP_MINUTES = 10;
    private static final int END_MINUTE = START_MINUTE + 3 * STEP_MINUTES;
    private static final List<String> PROGRAMS = List.of("first", "second");

    @Test
    void paysEachHomeWhatTheModelComputes() {
        long dividedRowCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var history = new History(seed);
            history.runEvent();
            List<ResultRow> rows = history.computeRows(List.of());
            assertThat(computeCents(rows)).as("seed=%d", seed).isEqualTo(history.computeExpectedCents());

            history.changeRecordsAfterTheEvent();
            assertThat(history.computeRows(List.of())).as("seed=%d", seed).isEqualTo(rows);
            assertThat(history.computeRows(rows)).as("seed=%d", seed).isEqualTo(rows);
            dividedRowCount += rows.stream()
                    .filter(row -> row.computeOwnShedWh() != row.shedWh())
                    .count();
        }
        assertThat(dividedRowCount).isGreaterThan(SEED_COUNT);
    }

    /** One Wh earns one cent. */
    private static Map<String, Long> computeCents(List<ResultRow> rows) {
        var measurements = new HomeMeasurements(
                PROGRAMS.stream()
                        .map(program -> Rate.newBuilder()
                                .setProgram(program)
                                .setMicroUsdPerKwh(10_000_000)
                                .setEventCents(EVENT_CENTS)
                                .build())
                        .toList(),
                "default");
        rows.stream()
                .flatMap(row ->
                        RowCodec.decodeRows(RowCodec.encodeFields(RowCodec.formatFields(row)), Manifest.FORMAT_VERSION)
                                .stream())
                .forEach(row -> measurements
                        .createAttributor()
                        .addDeviceRow(row, String.valueOf(row.participant().program()), /* isMeasured= */ true));
        var entitlements = new EventEntitlements(measurements);
        Map<String, Long> cents = new TreeMap<>();
        entitlements
                .getBuckets()
                .forEach((int bucket) -> entitlements
                        .listLines(bucket)
                        .forEach(line -> cents.put(
                                line.getHomeId() + "/" + line.getProgram(),
                                line.getEnergyCents() + line.getCreditCents())));
        return cents;
    }

    private static final class History {
        private final CellFixture region = CellFixture.createRegion(1, DEVICE_COUNT);
        private final Random random;
        private final DeviceRecord[] records = new DeviceRecord[DEVICE_COUNT];
        private final String[] optOutIds = new String[DEVICE_COUNT];
        private final List<DeviceReadings.Builder> readings =
                Stream.generate(DeviceReadings.Builder::new).limit(DEVICE_COUNT).toList();
        private final Map<String, Long> shedByPayee = new TreeMap<>();

        History(int seed) {
            random = new Random(seed);
            IntStream.range(0, DEVICE_COUNT).forEach(index -> changeRecord(index, "home " + index));
        }

        void runEvent() {
            for (int minute = 0; minute <= END_MINUTE + 5; minute++) {
                // A pause and the resume after it are two entries.
                region.advanceTo(toMillis(minute));
                region.advanceTo(toMillis(minute));
                region.deliverEvent(createSpec());
                boolean isStarted = region.getEvent("E").isRunning()
                        && region.nowMillis >= region.getEvent("E").getSpec().getStartMillis();
                recordEligibility(isStarted);
                changeDevices();
                applyRound();
                recordEligibility(isStarted);
                region.confirmStates(IntStream.range(0, DEVICE_COUNT).toArray());
                recordReadings(minute, isStarted);
                if (random.nextInt(8) == 0) {
                    region.state.restoreSnapshot(
                            region.state.captureSnapshot().toList().iterator());
                }
            }
        }

        void changeRecordsAfterTheEvent() {
            for (int step = 0; step < 4; step++) {
                changeDevices();
                region.advanceBy(Duration.ofDays(100));
                region.applyEntry(
                        entry -> entry.getSealEventsBuilder().addEventIds("E").setReadingIntervalSeconds(60));
            }
        }

        List<ResultRow> computeRows(List<ResultRow> previousRows) {
            return InMemoryResult.computeResult(
                            region.createParameters("E", BaselineMethod.CONTROL_GROUP, 60),
                            region.listParticipants("E", BaselineMethod.CONTROL_GROUP, 60, previousRows),
                            new InMemoryReadings(IntStream.range(0, DEVICE_COUNT)
                                    .mapToObj(index -> readings.get(index).buildReadings(index))
                                    .toList()))
                    .rows();
        }

        Map<String, Long> computeExpectedCents() {
            Map<String, Long> cents = new TreeMap<>(shedByPayee);
            cents.replaceAll((_, shedWh) -> shedWh + EVENT_CENTS);
            return cents;
        }

        private void changeDevices() {
            for (int count = random.nextInt(4); count > 0; count--) {
                int index = random.nextInt(FIRST_CONTROL_INDEX);
                String optOutId = optOutIds[index];
                if (random.nextBoolean()) {
                    changeRecord(
                            index, random.nextBoolean() ? records[index].getHomeId() : "home: " + random.nextInt(40));
                } else if (optOutId == null) {
                    optOutIds[index] = "r" + region.centerSequence;
                    region.addRestriction(CellFixture.createExemption(optOutIds[index], "d" + index)
                            .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT));
                } else {
                    optOutIds[index] = null;
                    region.applyChange(
                            change -> change.getRemoveRestrictionsBuilder().addRestrictionIds(optOutId));
                }
            }
        }

        private void changeRecord(int index, String homeId) {
            records[index] = CellFixture.createDevice(index)
                    .setHomeId(homeId)
                    .setProgram(PROGRAMS.get(random.nextInt(PROGRAMS.size())))
                    .build();
            region.enrollDevices(List.of(records[index]));
        }

        private void applyRound() {
            CellEvent event = region.getEvent("E");
            if (!event.isRunning()) {
                return;
            }
            long startMillis = event.getSpec().getStartMillis();
            var round = region.planRound(
                            "E",
                            RoaringBitmap.bitmapOf(random.nextInt(FIRST_CONTROL_INDEX - 3)),
                            RoaringBitmap.bitmapOf(FIRST_CONTROL_INDEX - 3 + random.nextInt(-8, 3)))
                    .setNotBeforeMillis(startMillis > region.nowMillis ? startMillis : 0);
            if (event.getRoundNumber() == 0) {
                EventDesign.Builder design = round.getDesignBuilder()
                        .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT)));
                design.addStrataBuilder().setDeviceType(DeviceType.WATER_HEATER.name());
            }
            region.applyRound(round);
        }

        /** A start and a round are the times at which a device can be curtailed. */
        private void recordEligibility(boolean isStarted) {
            for (int index = 0; index < DEVICE_COUNT; index++) {
                if (isStarted && optOutIds[index] == null) {
                    shedByPayee.putIfAbsent(formatPayee(index), 0L);
                }
            }
        }

        private void recordReadings(int minute, boolean isStarted) {
            for (int index = 0; index < DEVICE_COUNT; index++) {
                if (index < FIRST_CONTROL_INDEX && random.nextInt(10) == 0) {
                    continue;
                }
                boolean isCurtailed = isStarted && region.getDesiredState(index).isCurtailment();
                readings.get(index)
                        .acceptReading(minute - START_MINUTE, isCurtailed ? 0 : MINUTE_WH, ReadingFlags.PRESENT);
                if (isCurtailed) {
                    shedByPayee.merge(formatPayee(index), (long) MINUTE_WH, Long::sum);
                }
            }
        }

        private String formatPayee(int index) {
            return records[index].getHomeId() + "/" + records[index].getProgram();
        }

        private EventSpec.Builder createSpec() {
            EventSpec.Builder spec = CellFixture.createSpec("E", 1)
                    .setStartMillis(toMillis(START_MINUTE))
                    .setEndMillis(toMillis(END_MINUTE))
                    .setRestoreWindowMillis(0)
                    .setTotalTargetWatts(1_000_000)
                    .setConfirmedMillis(region.nowMillis);
            for (int step = 0; step < 3; step++) {
                int minute = START_MINUTE + step * STEP_MINUTES;
                spec.addSteps(
                        EventSteps.createStep(toMillis(minute), toMillis(minute + STEP_MINUTES), step == 1 ? 0 : 1000));
            }
            return spec;
        }

        private static long toMillis(int minute) {
            return START_MILLIS + minute * 60_000L;
        }
    }
}

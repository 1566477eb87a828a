package io.gridshed.cell.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.gridshed.cell.readings.PaymentHistory.Device;
import io.gridshed.cell.readings.PaymentHistory.DeviceInterval;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Payments are a function of the commands and the readings' values, and each curtailed interval of a window is paid once. */
class MovedPaymentsTest {
    private static final int SEED_COUNT = Integer.getInteger("payments.seedCount", 10);
    private static final int DELIVERY_COUNT = 3;
    private static final List<Integer> ROW_INTERVAL_COUNTS = List.of(1, 1, 1, 1, 1, 1, 5, 15, 30);
    private static final int DEVICE_COUNT = ROW_INTERVAL_COUNTS.size();
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @TempDir
    Path directory;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void paysAlikeForEveryOrderBatchingAndPathOfTheReadings(int seed) throws IOException {
        Map<String, Long> expected = runRandomHistory(seed, 0);

        assertThat(expected.values()).anyMatch(shedWh -> shedWh > 0);
        for (int delivery = 1; delivery < DELIVERY_COUNT; delivery++) {
            assertThat(runRandomHistory(seed, delivery))
                    .as("delivery=%d", delivery)
                    .containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void paysAnOfflineDeviceThatIsRemovedAndEnrolledThreeTimes() throws IOException {
        try (var history = new PaymentHistory(directory, Long.MAX_VALUE)) {
            Device device = enrollDevice(history, "north");
            history.applyRound("north", history.createEvent("north", 0, 0, 540), List.of(device), List.of());
            history.advanceBy(30);
            device.isOnline = false;
            for (int count = 0; count < 3; count++) {
                history.cluster.releaseDevice(device.deviceId, "");
                history.advanceBy(60);
                history.cluster.importDevice(device.deviceId, "north");
                history.advanceBy(60);
            }

            assertThat(settleEvents(history, new RandomDelivery(history, new Random(1))))
                    .isEqualTo(Map.of("north/E1/d0", 540L));
        }
    }

    @Test
    void paysAReadingThatARemovedDeviceUploadsToItsFormerRegion() throws IOException {
        try (var history = new PaymentHistory(directory, Long.MAX_VALUE)) {
            Device device = enrollDevice(history, "south");
            history.cluster.releaseDevice(device.deviceId, "north");
            history.advanceBy(160);
            history.cluster.releaseDevice(device.deviceId, "");
            history.cluster.importDevice(device.deviceId, "south");
            String eventId = history.createEvent("south", 0, 0, 80);
            while (history.applyRound("south", eventId, List.of(device), List.of()) == 0) {
                history.advanceBy(10);
            }
            history.advanceBy(60);
            device.unsentReadings.removeAll(Set.copyOf(
                    RandomDelivery.uploadReadings(history.cluster.getCell("north"), device, device.unsentReadings)));

            assertThat(settleEvents(history, new RandomDelivery(history, new Random(1))))
                    .isEqualTo(Map.of("south/E1/d0", 60L));
        }
    }

    /** The last delivery has outboxes so full that forwarded readings wait in their sender's store. */
    private Map<String, Long> runRandomHistory(int seed, int deliveryIndex) throws IOException {
        var random = new Random(seed * 7919L);
        try (var history = new PaymentHistory(directory, deliveryIndex == DELIVERY_COUNT - 1 ? 0 : Long.MAX_VALUE)) {
            var delivery = new RandomDelivery(history, new Random((long) seed * DELIVERY_COUNT + deliveryIndex));
            for (int index = 0; index < DEVICE_COUNT; index++) {
                enrollDevice(history, InMemoryCluster.REGIONS.get(index % 2)).rowIntervalCount =
                        ROW_INTERVAL_COUNTS.get(index);
            }
            history.applyRound("north", history.createEvent("north", 45, 0, 600), history.devices, List.of());
            history.advanceBy(10);
            for (int step = 0; step < 120; step++) {
                applyRandomStep(history, random);
                history.advanceBy(10 * random.nextInt(3));
                delivery.deliverSomeReadings();
            }
            history.devices.forEach(device -> history.cluster.importDevice(device.deviceId, "north"));
            return settleEvents(history, delivery);
        }
    }

    /** The center refuses a step that does not fit its device's state. */
    private static void applyRandomStep(PaymentHistory history, Random random) {
        String region = InMemoryCluster.REGIONS.get(random.nextInt(InMemoryCluster.REGIONS.size()));
        Device device = history.devices.get(random.nextInt(DEVICE_COUNT));
        List<Device> others = history.devices.stream()
                .filter(other -> !other.equals(device) && random.nextBoolean())
                .toList();
        List<String> runningIds = history.cluster.getCell(region).getState().getEvents().stream()
                .filter(CellEvent::isRunning)
                .map(CellEvent::getEventId)
                .toList();
        Optional<String> eventId = runningIds.stream()
                .skip(random.nextInt(Math.max(1, runningIds.size())))
                .findFirst();
        switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                history.applyRound(
                        region,
                        history.createEvent(
                                region,
                                45 * random.nextInt(3),
                                random.nextInt(4) == 0 ? 50 : 0,
                                10 * random.nextInt(6, 60)),
                        others,
                        List.of());
            case 3 -> eventId.ifPresent(id -> history.cancelEvent(region, id, 90 * random.nextInt(2)));
            case 4, 5, 6 -> history.cluster.releaseDevice(device.deviceId, region);
            case 7 -> history.cluster.releaseDevice(device.deviceId, "");
            case 8, 9, 10 -> history.cluster.importDevice(device.deviceId, region);
            case 11, 12, 13, 14 -> device.isOnline = random.nextInt(3) > 0;
            case 15 -> history.cluster.restoreCell(region);
            default -> eventId.ifPresent(id -> history.applyRound(region, id, others, List.of(device)));
        }
    }

    /** The device has readings of the five hours around the events on each of the last 16 days. */
    private static Device enrollDevice(PaymentHistory history, String region) {
        Device device = history.enrollDevice(region);
        for (int daysAgo = 16; daysAgo > 0; daysAgo--) {
            for (int minute = -60; minute < 240; minute++) {
                device.unsentReadings.add(new Reading(
                        InMemoryCluster.START_MILLIS - daysAgo * DAY_MILLIS + minute * 60_000L,
                        60,
                        0,
                        new SequenceNumber(0, 0)));
            }
        }
        return device;
    }

    /** Lets all events end, checks which intervals they pay for, and returns the shed Wh by region, event and device. */
    private static Map<String, Long> settleEvents(PaymentHistory history, RandomDelivery delivery) {
        history.advanceBy(900);
        delivery.deliverAllReadings();
        Map<String, Long> payments = new TreeMap<>();
        Map<DeviceInterval, Double> shareSums = new HashMap<>();
        Map<DeviceInterval, Double> paidShareSums = new HashMap<>();
        ListMultimap<String, Long> paymentsByDevice = ArrayListMultimap.create();
        Set<DeviceInterval> dueKeys = new LinkedHashSet<>();
        for (InMemoryCell cell : history.cluster.cells) {
            for (CellEvent event : cell.getState().getEvents()) {
                String eventName = cell.name + "/" + event.getEventId();
                EventWindow window = EventWindow.computeWindow(event, 60);
                history.obeyedEvents.forEach((key, obeyedName) -> {
                    if (obeyedName.equals(eventName)
                            && key.startMillis() >= window.startMillis()
                            && key.startMillis() < window.endMillis()) {
                        dueKeys.add(key);
                    }
                });
                for (Verifier.Explanation explanation : explainRows(cell, event, window)) {
                    ResultRow row = explanation.row();
                    paymentsByDevice.put(row.participant().deviceId(), row.shedWh());
                    payments.put(eventName + "/" + row.participant().deviceId(), row.shedWh());
                    assertThat(row.missingIntervalCount())
                            .as("%s of %s", row, eventName)
                            .isZero();
                    addShares(explanation, window, shareSums);
                    // A device has no baseline days in a region to which it has moved.
                    if (!row.flags().contains(ResultFlag.INSUFFICIENT_HISTORY)) {
                        addShares(explanation, window, paidShareSums);
                    }
                }
            }
        }
        Sets.union(dueKeys, shareSums.keySet())
                .forEach(key -> assertThat(shareSums.getOrDefault(key, 0.0))
                        .as("The sum of the shares of %s, curtailed by %s", key, history.obeyedEvents.get(key))
                        .isCloseTo(1, within(1e-9)));
        paymentsByDevice.asMap().forEach((deviceId, paidWattHours) -> {
            int shedWattHours = paidShareSums.keySet().stream()
                    .filter(key -> key.deviceId().equals(deviceId))
                    .mapToInt(key -> history.shedWattHours.getOrDefault(key, 0))
                    .sum();
            assertThat(paidWattHours.stream().mapToDouble(Long::doubleValue).sum())
                    .as("The payments of device_id=%s", deviceId)
                    .isCloseTo(shedWattHours, within(0.5 * paidWattHours.size()));
        });
        return payments;
    }

    /** Adds the event's share of each reading that overlaps its window or overrun to each interval of that reading. */
    private static void addShares(
            Verifier.Explanation explanation, EventWindow window, Map<DeviceInterval, Double> shareSums) {
        Participant participant = explanation.row().participant();
        DeviceReadings readings = explanation.readings();
        int settledEnd = participant.findSettledEnd((int) ((window.endMillis() - window.startMillis()) / 60_000));
        for (int index = 0; index < readings.flags().length; index++) {
            int start = readings.intervalOffsets()[index];
            int end = start + ReadingFlags.getIntervalCount(readings.flags()[index]);
            double share = participant.computeShare(start, end).computeFraction();
            if (share > 0 && Math.max(start, 0) < Math.min(end, settledEnd)) {
                IntStream.range(start, end)
                        .forEach(offset -> shareSums.merge(
                                new DeviceInterval(participant.deviceId(), window.startMillis() + offset * 60_000L),
                                share,
                                Double::sum));
            }
        }
    }

    /** Also checks that each row follows from the readings of its proof. */
    private static List<Verifier.Explanation> explainRows(InMemoryCell cell, CellEvent event, EventWindow window) {
        var parameters = new VerificationParameters(
                BaselineMethod.AVERAGE_10,
                Instant.ofEpochMilli(window.startMillis()),
                Instant.ofEpochMilli(window.endMillis()),
                60,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                VerificationParameters.MAX_LOOK_BACK_DAYS,
                30,
                VerificationParameters.METHOD_VERSION,
                EventParticipants.describeEvent(
                        event, 60, cell.getRegionTimeMillis(), VerificationParameters.METHOD_VERSION),
                /* source= */ null);
        ReadingLoader loader =
                (firstDeviceIndex, endDeviceIndex, intervals) -> cell.readings.readBlock(new ReadingQuery(
                        cell.log.readBarrier().join(),
                        firstDeviceIndex,
                        endDeviceIndex,
                        parameters.computeIntervalStart(intervals.start()).toEpochMilli(),
                        parameters.computeIntervalStart(intervals.end()).toEpochMilli()));
        List<CellEvent> otherEvents = cell.getState().getEvents().stream()
                .filter(other -> !other.getEventId().equals(event.getEventId())
                        && !other.selectedDevices().isEmpty())
                .toList();
        var participants =
                new EventParticipants(event, otherEvents, cell.getState().getRegistry(), parameters);
        var verifier = new Verifier(parameters);
        List<Participant> page = participants.listParticipants(0, List.of());
        List<Verifier.Explanation> explanations = page.stream()
                .map(verifier.createExplainer(page, loader, List.of()))
                .toList();
        var proofReadings = new InMemoryReadings(Lists.transform(explanations, Verifier.Explanation::readings));
        assertThat(InMemoryResult.computeResult(parameters, page, proofReadings).rows())
                .isEqualTo(Lists.transform(explanations, Verifier.Explanation::row));
        return explanations;
    }
}

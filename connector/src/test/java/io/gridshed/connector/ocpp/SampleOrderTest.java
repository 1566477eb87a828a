package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.START_MILLIS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.connector.api.FakeDevice;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.Reading;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One charger's samples in random orders, while its connector crashes between any two requests to the cell. */
class SampleOrderTest {
    private static final int INTERVAL_SECONDS = 300;
    private static final int INTERVAL_COUNT = 12;
    private static final int END_SECOND = INTERVAL_COUNT * INTERVAL_SECONDS;

    private record Sample(int second, String context) {}

    private long nowMillis = START_MILLIS + 1000L * END_SECOND + 4000;
    private final FakeCellLink link = new FakeCellLink(() -> nowMillis);
    private final FakeDevice device =
            link.enrollDevice(ChargerFixture.createProfile("charger", DeviceType.EV_CHARGER), "");
    private final long[] wattHoursBySecond = new long[END_SECOND + 4];
    private final List<Sample> samples = new ArrayList<>();
    private Connection connection = new Connection();

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesTheDifferencesOfAlignedSamplesInAnyOrder(int seed) {
        Random random = simulateMeter(seed);
        addSampleAfterEachBoundary(0, "Sample.Clock");
        Collections.shuffle(samples, random);
        deliverSamples(random);
        assertExactReadings();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void prefersAnAlignedSampleToAnotherThatArrivesBeforeIt(int seed) {
        Random random = simulateMeter(seed);
        addSampleAfterEachBoundary(random.nextInt(4), random.nextBoolean() ? "Trigger" : "Sample.Periodic");
        addSampleAfterEachBoundary(0, "Sample.Clock");
        deliverSamples(random);
        assertExactReadings();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheSumOfEstimatedReadingsAcrossCrashes(int seed) {
        Random random = simulateMeter(seed);
        for (int second = 0; second <= END_SECOND; second += INTERVAL_SECONDS) {
            samples.add(
                    second % (3 * INTERVAL_SECONDS) == 0
                            ? new Sample(second, "Sample.Clock")
                            : new Sample(second + random.nextInt(-100, 100), "Sample.Periodic"));
        }
        deliverSamples(random);
        List<Integer> wattHours = listStoredWattHours();
        assertThat(wattHours).hasSize(INTERVAL_COUNT);
        assertThat(wattHours.stream().mapToLong(Integer::longValue).sum()).isEqualTo(wattHoursBySecond[END_SECOND]);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacesEstimatesOnceTheirAlignedSamplesHaveArrived(int seed) {
        Random random = simulateMeter(seed);
        List<Sample> lateSamples = new ArrayList<>();
        for (int second = 0; second <= END_SECOND; second += INTERVAL_SECONDS) {
            if (second % (3 * INTERVAL_SECONDS) == 0 || random.nextInt(4) == 0) {
                samples.add(new Sample(second, "Sample.Clock"));
            } else {
                samples.add(new Sample(second + random.nextInt(-100, 100), "Sample.Periodic"));
                lateSamples.add(new Sample(second, "Sample.Clock"));
            }
        }
        deliverSamples(random);
        Collections.shuffle(lateSamples, random);

        for (Sample late : lateSamples) {
            samples.clear();
            samples.add(late);
            deliverSamples(random);
            assertThat(listStoredWattHours().stream()
                            .mapToLong(Integer::longValue)
                            .sum())
                    .isEqualTo(wattHoursBySecond[END_SECOND]);
        }

        assertExactReadings();
        assertThat(device.registers.listRegisters()).hasSize(2);
    }

    private Random simulateMeter(int seed) {
        var random = new Random(seed);
        int wattHoursPerSecond = 2;
        for (int second = 1; second < wattHoursBySecond.length; second++) {
            if (random.nextInt(200) == 0) {
                wattHoursPerSecond = 2 - wattHoursPerSecond;
            }
            wattHoursBySecond[second] = wattHoursBySecond[second - 1] + wattHoursPerSecond;
        }
        return random;
    }

    private void addSampleAfterEachBoundary(int delaySeconds, String context) {
        for (int second = 0; second <= END_SECOND; second += INTERVAL_SECONDS) {
            samples.add(new Sample(second + delaySeconds, context));
        }
    }

    /** Repeats each sample until it is acknowledged, and then waits until estimates are due. */
    private void deliverSamples(Random random) {
        link.failAfterRequests(random.nextInt(12));
        for (Sample sample : samples) {
            while (!connection.trySendSample(sample)) {
                restartConnector(random);
            }
        }
        for (int second = 0; second < 1000; second++) {
            connection.advanceSecond();
            if (!link.isAvailable()) {
                restartConnector(random);
            }
        }
    }

    private void restartConnector(Random random) {
        connection = new Connection();
        link.failAfterRequests(random.nextInt(12));
    }

    private void assertExactReadings() {
        assertThat(listStoredWattHours())
                .isEqualTo(IntStream.range(0, INTERVAL_COUNT)
                        .map(index -> index * INTERVAL_SECONDS)
                        .mapToObj(
                                start -> (int) (wattHoursBySecond[start + INTERVAL_SECONDS] - wattHoursBySecond[start]))
                        .toList());
    }

    /** An actual reading replaces an estimate, as in a cell. Fails if an interval has two values of the kind that counts. */
    private List<Integer> listStoredWattHours() {
        Set<Long> actualStartMillis = device.readings.stream()
                .filter(reading -> !isEstimate(reading))
                .map(Reading::intervalStartMillis)
                .collect(toSet());
        return device.readings.stream()
                .filter(reading -> !isEstimate(reading) || !actualStartMillis.contains(reading.intervalStartMillis()))
                .collect(groupingBy(
                        Reading::intervalStartMillis, TreeMap::new, mapping(Reading::energyWattHours, toSet())))
                .values()
                .stream()
                .map(Iterables::getOnlyElement)
                .toList();
    }

    private static boolean isEstimate(Reading reading) {
        return ReadingMarkers.isEstimate(reading.appliedSequenceNumber().index());
    }

    /** A connection to a new process. The charger rejects every call. */
    private final class Connection implements SessionRuntime {
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final Map<String, OcppMessage> responsesById = new HashMap<>();
        private final ChargerSession session = new ChargerSession(
                new OcppContext(link, new OcppSettings(240, 1, List.of()), INTERVAL_SECONDS, new SimpleMeterRegistry()),
                OcppVersion.values()[0],
                device.getProfile(),
                this);

        boolean trySendSample(Sample sample) {
            session.receiveText("""
                    [2,"sample","MeterValues",{"connectorId":1,"evseId":1,"meterValue":[
                      {"timestamp":"%s","sampledValue":[{"value":%d,"context":"%s"}]}]}]
                    """.formatted(
                            OcppJson.formatTime(START_MILLIS + 1000L * sample.second()),
                            wattHoursBySecond[sample.second()],
                            sample.context()));
            runTasks();
            return responsesById.remove("sample") instanceof OcppMessage.CallResult;
        }

        void advanceSecond() {
            nowMillis += 1000;
            session.advanceSession();
            runTasks();
        }

        private void runTasks() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }

        @Override
        public void sendText(String text) {
            OcppMessage message = OcppMessage.parseText(text);
            if (message instanceof OcppMessage.Call) {
                var result = new OcppMessage.CallResult(message.messageId(), OcppJson.createStatus("Rejected"));
                execute(() -> session.receiveText(result.formatText()));
            } else {
                responsesById.put(message.messageId(), message);
            }
        }

        @Override
        public void closeConnection() {
            throw new AssertionError("The session has closed the connection");
        }
    }
}

package io.gridshed.dispatch;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Times planning and applying rounds, without replication: a pass over many feeder events, and then a regional emergency.
 * The arguments are the device count and the number of feeder events.
 */
public final class PassBenchmark {
    private static final int FEEDER_COUNT = 2000;
    private static final long RAMP_SHARE_WATTS_PER_MINUTE = 100_000_000;
    private static final int REPEAT_COUNT = 3;

    private PassBenchmark() {}

    public static void main(String[] arguments) {
        int deviceCount = Integer.parseInt(arguments[0]);
        List<String> feeders = IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(i -> "f" + i)
                .toList();
        var region = new PlannerFixture();
        region.enrollDevices(deviceCount, FEEDER_COUNT);
        region.advanceRound(deviceCount);
        region.commitPresence();
        region.planner.refreshSurvey(region.nowMillis);
        System.out.printf(
                "start_ms=%d%n",
                measureMillis(() -> feeders.forEach(feeder -> {
                    EventSpec.Builder spec = region.createSpec(feeder, deviceCount / FEEDER_COUNT / 10, 10)
                            .setRampShareWattsPerMinute(RAMP_SHARE_WATTS_PER_MINUTE)
                            .setScope(EventScope.newBuilder().addFeeders(feeder));
                    var _ = region.planner.quoteCapacity(spec.build(), region.nowMillis);
                    region.deliverSpec(spec);
                    runRound(region, feeder);
                })));
        for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
            region.advanceRound(deviceCount);
            region.commitPresence();
            region.commitConfirmations();
            long passMillis = measureMillis(() -> feeders.forEach(feeder -> runRound(region, feeder)));
            long surveyMillis = measureMillis(() -> region.planner.refreshSurvey(region.nowMillis));
            EventSpec.Builder emergency = region.createSpec("emergency-" + repeat, deviceCount / 4, 100);
            long quoteMillis = measureMillis(() -> region.planner.quoteCapacity(emergency.build(), region.nowMillis));
            region.deliverSpec(emergency);
            long firstRoundMillis = measureMillis(() -> runRound(region, emergency.getEventId()));
            region.advanceRound(deviceCount);
            long secondRoundMillis = measureMillis(() -> runRound(region, emergency.getEventId()));
            System.out.printf(
                    "pass_ms=%d survey_ms=%d quote_ms=%d first_round_ms=%d second_round_ms=%d assigned_count=%d%n",
                    passMillis,
                    surveyMillis,
                    quoteMillis,
                    firstRoundMillis,
                    secondRoundMillis,
                    region.getEvent(emergency.getEventId()).assignedDevices().getCardinality());
            region.deliverSpec(emergency.setRevision(2).setIsCancelled(true));
        }
        Hasher hasher = Hashing.murmur3_128().newHasher();
        region.state.captureSnapshot().forEach(part -> hasher.putBytes(part.toByteArray()));
        System.out.printf("snapshot_hash=%s%n", hasher.hash());
    }

    /** Unlike the fixture's method, this commits no presence first. */
    private static void runRound(PlannerFixture region, String eventId) {
        region.applyRound(region.compactRound(
                region.planner.planRound(region.getEvent(eventId), region.nowMillis, eventId.hashCode())));
    }

    private static long measureMillis(Runnable action) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        action.run();
        return stopwatch.elapsed().toMillis();
    }
}

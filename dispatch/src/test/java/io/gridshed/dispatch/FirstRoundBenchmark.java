package io.gridshed.dispatch;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.Quantiles;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RoundEntry;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Times each step of a regional event on one thread, without replication. The first event follows only the warm-up that
 * a node does. The arguments are the device count, the mean number of devices per home, and whether the devices' program has limits.
 * The last line has each step's median, and a hash of the final snapshot.
 */
public final class FirstRoundBenchmark {
    private static final int EVENT_COUNT = 6;
    private static final String PROGRAM = "residential";
    private static final int BATCH_SIZE = 100_000;

    /** Twenty devices in the proportions of {@code peak-event.yaml}. */
    private static final int[] DEVICE_TYPES = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 3, 3};

    private final PlannerFixture region = new PlannerFixture();
    private final ListMultimap<String, Double> millisByStep = LinkedListMultimap.create();
    private long stepStartNanos;

    private FirstRoundBenchmark() {}

    public static void main(String[] arguments) {
        var benchmark = new FirstRoundBenchmark();
        if (Boolean.parseBoolean(arguments[2])) {
            benchmark.limitProgram();
        }
        benchmark.enrollDevices(Integer.parseInt(arguments[0]), Double.parseDouble(arguments[1]));
        DispatchWarmUp.runEvents(DispatchSettings.DEFAULT, 40_000, benchmark.region.nowMillis);
        for (int i = 0; i < EVENT_COUNT; i++) {
            benchmark.runEvent("E" + i);
        }
        benchmark
                .millisByStep
                .asMap()
                .forEach((name, millis) ->
                        System.out.printf("%s=%.0f ", name, Quantiles.median().compute(millis)));
        Hasher hasher = Hashing.murmur3_128().newHasher();
        benchmark.region.state.captureSnapshot().forEach(part -> hasher.putBytes(part.toByteArray()));
        System.out.printf("snapshot_hash=%s%n", hasher.hash());
    }

    private void limitProgram() {
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder()
                        .setName(PROGRAM)
                        .setMaxEventsPerSeason(20)
                        .setMaxEventDurationMillis(4 * 3_600_000)
                        .setMinRestMillis(5000)));
    }

    private void enrollDevices(int deviceCount, double devicesPerHome) {
        var random = new SplittableRandom(1);
        var homeNumber = new AtomicInteger();
        for (int enrolledCount = 0; enrolledCount < deviceCount; enrolledCount += BATCH_SIZE) {
            region.enrollDevices(
                    Math.min(BATCH_SIZE, deviceCount - enrolledCount),
                    (device, deviceIndex) -> device.setDeviceType(DEVICE_TYPES[random.nextInt(DEVICE_TYPES.length)])
                            .setHomeId("h" + homeNumber.addAndGet(random.nextDouble(devicesPerHome) < 1 ? 1 : 0))
                            .setProgram(PROGRAM)
                            .setRatedWatts(random.nextInt(3000, 5000)));
        }
    }

    private void runEvent(String eventId) {
        int deviceCount = region.state.getRegistry().getDeviceCount();
        region.advanceRound(0);
        var random = new SplittableRandom(2);
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            if (random.nextDouble() < 0.95) {
                region.reportPower(deviceIndex, PlannerFixture.RATED_WATTS);
            }
        }
        stepStartNanos = System.nanoTime();
        region.commitPresence();
        finishStep("presence");
        region.planner.refreshSurvey(region.nowMillis);
        finishStep("survey");
        if (region.state.getEvents().isEmpty()) {
            region.planner.runDryRound(region.nowMillis);
            finishStep("dry_round");
        }
        EventSpec.Builder spec = region.createSpec(eventId, deviceCount / 4, 100);
        region.planner.quoteCapacity(spec.build(), region.nowMillis);
        finishStep("quote");
        region.deliverSpec(spec);
        RoundEntry planned = region.planner.planRound(region.getEvent(eventId), region.nowMillis, eventId.hashCode());
        finishStep("plan");
        RoundEntry compact = region.compactRound(planned);
        finishStep("compact");
        var _ = region.state.expandRound(
                region.getEvent(eventId).createRoundBasis(region.state.getCandidateTable()), compact);
        finishStep("verify");
        region.applyRound(compact);
        finishStep("apply");
        region.deliverSpec(spec.setRevision(2).setIsCancelled(true));
        finishStep("cancel");
        region.getEvent(eventId)
                .selectedDevices()
                .forEach((int deviceIndex) -> region.reportPower(deviceIndex, PlannerFixture.RATED_WATTS));
        stepStartNanos = System.nanoTime();
        region.commitConfirmations();
        finishStep("confirmations");
        System.out.printf(
                "selected_count=%d listed_bytes=%d entry_bytes=%d%n",
                region.getEvent(eventId).selectedDevices().getCardinality(),
                planned.getSerializedSize(),
                compact.getSerializedSize());
    }

    private void finishStep(String name) {
        double millis = (System.nanoTime() - stepStartNanos) / 1e6;
        millisByStep.put(name, millis);
        System.out.printf("%s_ms=%.0f ", name, millis);
        stepStartNanos = System.nanoTime();
    }
}

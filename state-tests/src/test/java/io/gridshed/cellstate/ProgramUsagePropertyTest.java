package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs random scheduled, overlapping, amended, postponed and cancelled events with moves and season changes, and compares the
 * program's limits, the periods and the credited intervals with what devices really do. A device follows and confirms its state at once, unless it is offline.
 */
class ProgramUsagePropertyTest {
    private static final int DEVICE_COUNT = 8;
    private static final int MAX_EVENT_COUNT = 3;
    private static final long STEP_MILLIS = 10_000;
    private static final long INTERVAL_MILLIS = 60_000;
    private static final long LIMIT_MILLIS = 200_000;
    private static final long REST_MILLIS = 150_000;

    @Property(seed = "1", tries = 300)
    void devicesStayWithinTheirLimitsAndAnEventCountsOnlyIfTheyBegan(@ForAll long seed) {
        var run = new Run(new Random(seed));
        for (int step = 0; step < 300; step++) {
            run.changeState();
            run.advanceTime();
        }
        run.checkCounts();
    }

    @Property(seed = "1", tries = 300)
    void devicesStayWithinTheirLimitsAndPeriodsAndAreCreditedOnceThroughOutages(@ForAll long seed) {
        var run = new Run(new Random(seed));
        for (int step = 0; step < 300; step++) {
            run.changeLink();
            run.changeState();
            run.advanceTime();
        }
        run.checkPeriods();
        run.checkCredits();
    }

    /** One device's true curtailments, sampled in the middle of each step. */
    private static final class Device {
        final String deviceId;
        final Map<String, Long> beginMillisByEventId = new HashMap<>();
        final Map<Long, String> eventIdsByCurtailedMillis = new HashMap<>();
        final List<Long> ownershipStartsMillis = new ArrayList<>(List.of(0L));
        int regionIndex;
        long offlineUntilMillis;
        String eventId = "";
        long notBeforeMillis;
        long endMillis;
        String lastEventId = "";
        long lastCurtailedMillis;
        long limitStartMillis;

        Device(String deviceId) {
            this.deviceId = deviceId;
        }

        void applyState(DesiredState state, long nowMillis) {
            // The last sample, half a step ago, shows whether the appliance has been curtailed up to now.
            boolean isCurtailed = nowMillis - lastCurtailedMillis < STEP_MILLIS && nowMillis < endMillis;
            if (state.action() instanceof Action.Release release) {
                endMillis = isCurtailed && state.eventId().equals(eventId)
                        ? Math.min(endMillis, release.releaseAtMillis())
                        : 0;
            } else {
                eventId = state.eventId();
                notBeforeMillis = state.notBeforeMillis();
                boolean isLate = !isCurtailed && state.startByMillis() != 0 && nowMillis >= state.startByMillis();
                endMillis = isLate ? 0 : state.expiresAtMillis();
            }
        }

        void checkLimits(long nowMillis, long seasonStartMillis) {
            if (nowMillis < notBeforeMillis || nowMillis >= endMillis) {
                return;
            }
            eventIdsByCurtailedMillis.put(nowMillis, eventId);
            boolean isNewEvent = beginMillisByEventId.putIfAbsent(eventId, nowMillis) == null;
            if (!eventId.equals(lastEventId) && nowMillis - lastCurtailedMillis > STEP_MILLIS) {
                assertThat(nowMillis - lastCurtailedMillis)
                        .as("rest of %s", deviceId)
                        .isGreaterThanOrEqualTo(REST_MILLIS);
                limitStartMillis = nowMillis;
            }
            assertThat(nowMillis - Math.min(limitStartMillis, beginMillisByEventId.get(eventId)))
                    .as("duration of %s in %s", deviceId, eventId)
                    .isLessThanOrEqualTo(LIMIT_MILLIS);
            if (isNewEvent) {
                assertThat(beginMillisByEventId.values().stream().filter(millis -> millis >= seasonStartMillis))
                        .as("events of %s in the season", deviceId)
                        .hasSizeLessThanOrEqualTo(MAX_EVENT_COUNT);
            }
            lastEventId = eventId;
            lastCurtailedMillis = nowMillis;
        }
    }

    private static final class Run {
        private final Random random;
        private final List<CellFixture> regions = List.of(createRegion(1, DEVICE_COUNT), createRegion(2, 0));
        private final List<Device> devices = IntStream.range(0, DEVICE_COUNT)
                .mapToObj(number -> new Device("d" + number))
                .toList();
        private final Map<String, EventSpec.Builder> specs = new LinkedHashMap<>();
        private long nowMillis = START_MILLIS;
        private long epoch = 2;
        private long seasonStartMillis;
        private long plannedSeasonStartMillis;

        Run(Random random) {
            this.random = random;
            regions.forEach(region -> region.intervalSeconds = (int) (INTERVAL_MILLIS / 1000));
            putProgram(START_MILLIS - 1_000_000);
        }

        void changeLink() {
            if (random.nextInt(4) == 0) {
                devices.get(random.nextInt(DEVICE_COUNT)).offlineUntilMillis = nowMillis + drawMillis(30);
            }
        }

        void changeState() {
            List<EventSpec.Builder> open = new ArrayList<>(specs.values());
            open.removeIf(spec -> spec.getIsCancelled() || spec.getEndMillis() <= nowMillis);
            int choice = random.nextInt(30);
            if (open.isEmpty() || choice < 2) {
                long startMillis = nowMillis + random.nextInt(2) * (drawMillis(20) + 2000);
                deliverSpec(createSpec("E" + specs.size(), 0)
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + STEP_MILLIS + drawMillis(40))
                        .setRestoreWindowMillis(drawMillis(10))
                        .setPriority(List.of(10, 50, 95).get(random.nextInt(3))));
                return;
            }
            EventSpec.Builder spec = open.get(random.nextInt(open.size()));
            switch (choice) {
                case 2 ->
                    deliverSpec(spec.setIsCancelled(true).setCancelRampMillis(random.nextInt(2) * drawMillis(40)));
                case 3 ->
                    deliverSpec(spec.setEndMillis(
                            Math.max(nowMillis, spec.getStartMillis()) + STEP_MILLIS + drawMillis(40)));
                case 4 -> deliverSpec(spec.setStartMillis(Math.min(spec.getStartMillis(), nowMillis)));
                case 5, 6 -> moveDevice(devices.get(random.nextInt(DEVICE_COUNT)));
                case 8, 9 -> {
                    long startMillis = Math.max(nowMillis + 2000, spec.getStartMillis()) + STEP_MILLIS + drawMillis(20);
                    deliverSpec(spec.setStartMillis(startMillis)
                            .setEndMillis(Math.max(spec.getEndMillis(), startMillis + STEP_MILLIS)));
                }
                case 7 -> putProgram(Math.max(seasonStartMillis, nowMillis + drawMillis(100) - drawMillis(100)));
                default ->
                    regions.forEach(region -> region.applyRound(region.planRound(
                                    spec.getEventId(), drawDevices(4), drawDevices(1))
                            .setNotBeforeMillis(spec.getStartMillis() > nowMillis ? spec.getStartMillis() : 0)));
            }
        }

        void advanceTime() {
            deliverStates();
            regions.forEach(this::logConfirmations);
            deliverStates();
            for (Device device : devices) {
                device.checkLimits(nowMillis + STEP_MILLIS / 2, seasonStartMillis);
            }
            nowMillis += STEP_MILLIS;
            regions.forEach(region -> region.advanceTo(nowMillis));
            seasonStartMillis = plannedSeasonStartMillis <= nowMillis ? plannedSeasonStartMillis : seasonStartMillis;
        }

        void checkCounts() {
            specs.values().forEach(spec -> deliverSpec(spec.setIsCancelled(true).setCancelRampMillis(0)));
            regions.forEach(this::logConfirmations);
            for (Device device : devices) {
                var registry = regions.get(device.regionIndex).state.getRegistry();
                int deviceIndex = registry.findDeviceIndex(device.deviceId);
                assertThat(registry.getSeasonEventCount(deviceIndex))
                        .isBetween(
                                (int) device.beginMillisByEventId.values().stream()
                                        .filter(millis -> millis - STEP_MILLIS / 2 >= seasonStartMillis)
                                        .count(),
                                device.beginMillisByEventId.size());
                assertThat(registry.getLastCurtailmentEndMillis(deviceIndex) == 0)
                        .isEqualTo(device.beginMillisByEventId.isEmpty());
            }
        }

        void checkPeriods() {
            for (Device device : devices) {
                device.eventIdsByCurtailedMillis.forEach((timeMillis, eventId) -> assertThat(regions)
                        .as("period of %s in %s at %d", device.deviceId, eventId, timeMillis)
                        .anyMatch(region -> {
                            int deviceIndex = region.state.getRegistry().findDeviceIndex(device.deviceId);
                            return Iterables.any(
                                    region.getEvent(eventId).periods().getCohorts(),
                                    cohort -> cohort.devices().contains(deviceIndex)
                                            && cohort.getStartMillis() <= timeMillis
                                            && timeMillis < cohort.getEndMillis(deviceIndex));
                        }));
            }
        }

        /** The settled shares of an interval sum to one, and each interval in which an event curtailed a device within its window goes to windows alone. */
        void checkCredits() {
            Map<String, Double> shareSums = new HashMap<>();
            Set<String> overrunKeys = new HashSet<>();
            regions.forEach(
                    region -> specs.keySet().forEach(eventId -> addCredits(region, eventId, shareSums, overrunKeys)));
            shareSums.forEach((key, shareSum) -> assertThat(shareSum).as(key).isCloseTo(1, within(1e-9)));
            for (Device device : devices) {
                device.eventIdsByCurtailedMillis.forEach((timeMillis, eventId) -> {
                    CellEvent event = regions.getFirst().getEvent(eventId);
                    var times = new CommandTimes(event);
                    boolean isPostponed = event.revisions().stream()
                            .anyMatch(revision -> revision.timeMillis() <= timeMillis
                                    && timeMillis < revision.spec().getStartMillis());
                    if (times.getStartMillis() <= timeMillis && timeMillis < times.getEndMillis() && !isPostponed) {
                        String key = device.deviceId + " " + timeMillis / INTERVAL_MILLIS;
                        assertThat(shareSums.containsKey(key) && !overrunKeys.contains(key))
                                .as(() -> "credits of %s at %d in %s"
                                        .formatted(key, timeMillis, event.revisions())
                                        .replace('\n', ' '))
                                .isTrue();
                    }
                });
            }
        }

        private static void addCredits(
                CellFixture region, String eventId, Map<String, Double> shareSums, Set<String> overrunKeys) {
            EventWindow window = EventWindow.computeWindow(region.getEvent(eventId), region.intervalSeconds);
            int windowIntervalCount = (int) ((window.endMillis() - window.startMillis()) / INTERVAL_MILLIS);
            for (Participant participant :
                    region.listParticipants(eventId, BaselineMethod.CONTROL_GROUP, region.intervalSeconds)) {
                IntStream.range(0, participant.findSettledEnd(windowIntervalCount))
                        .filter(offset -> participant.excludedIntervals().stream()
                                .allMatch(range -> range.countIntervalsWithin(offset, offset + 1) == 0))
                        .forEach(offset -> {
                            String key =
                                    participant.deviceId() + " " + (window.startMillis() / INTERVAL_MILLIS + offset);
                            double share =
                                    participant.computeShare(offset, offset + 1).computeFraction();
                            shareSums.merge(key, share, Double::sum);
                            if (offset >= windowIntervalCount && share > 0) {
                                overrunKeys.add(key);
                            }
                        });
            }
        }

        private void moveDevice(Device device) {
            CellFixture source = regions.get(device.regionIndex);
            source.confirmsDepartures = device.offlineUntilMillis <= nowMillis;
            device.endMillis = source.confirmsDepartures ? 0 : device.endMillis;
            TransferRecord record = source.applyChange(change ->
                            change.setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds(device.deviceId)))
                    .getTransferRecords(0);

            device.regionIndex = 1 - device.regionIndex;
            device.ownershipStartsMillis.add(
                    Math.max(record.getTransferMillis(), device.ownershipStartsMillis.getLast()));
            var ownership = OwnershipList.newBuilder();
            for (int index = 0; index < device.ownershipStartsMillis.size(); index++) {
                ownership
                        .addPeriodsBuilder()
                        .setEpoch(index)
                        .setRegion(index % 2 == device.regionIndex ? OwnershipPeriods.LOCAL_REGION : "other")
                        .setStartMillis(device.ownershipStartsMillis.get(index));
            }
            regions.get(device.regionIndex)
                    .applyChange(change -> change.setAdoptDevices(AdoptDevices.newBuilder()
                            .setEpoch(++epoch)
                            .addRecords(record.toBuilder().setOwnership(ownership))));
        }

        private void deliverStates() {
            for (Device device : devices) {
                CellFixture region = regions.get(device.regionIndex);
                if (device.offlineUntilMillis <= nowMillis) {
                    device.applyState(
                            region.getDesiredState(region.state.getRegistry().findDeviceIndex(device.deviceId)),
                            nowMillis);
                }
            }
        }

        private void logConfirmations(CellFixture region) {
            region.confirmStates(region.streamDeviceIndexes()
                    .filter(region.state.getRegistry()::isOwned)
                    .filter(deviceIndex -> !isOffline(region, deviceIndex))
                    .toArray());
        }

        private boolean isOffline(CellFixture region, int deviceIndex) {
            return devices.stream()
                    .anyMatch(device -> device.offlineUntilMillis > nowMillis
                            && region.state.getRegistry().findDeviceIndex(device.deviceId) == deviceIndex);
        }

        private void deliverSpec(EventSpec.Builder spec) {
            specs.put(spec.getEventId(), spec.setRevision(spec.getRevision() + 1));
            regions.forEach(region -> region.deliverEvent(spec));
        }

        private void putProgram(long startMillis) {
            plannedSeasonStartMillis = startMillis;
            seasonStartMillis = startMillis <= nowMillis ? startMillis : seasonStartMillis;
            regions.forEach(region -> region.applyChange(change -> change.setPutProgram(Program.newBuilder()
                    .setName("standard")
                    .setMaxEventsPerSeason(MAX_EVENT_COUNT)
                    .setMaxEventDurationMillis(LIMIT_MILLIS)
                    .setMinRestMillis(REST_MILLIS)
                    .setSeasonStartMillis(startMillis))));
        }

        private long drawMillis(int maxStepCount) {
            return STEP_MILLIS * random.nextInt(maxStepCount);
        }

        private RoaringBitmap drawDevices(int count) {
            return RoaringBitmap.bitmapOfUnordered(
                    random.ints(count, 0, DEVICE_COUNT).toArray());
        }
    }
}

package io.gridshed.center.payments;

import static io.gridshed.center.payments.ModelRegion.EVENT_ID;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One event in two regions, with random changes of home, program, occupant, region and opt-out in each minute. It keeps the truth:
 * where each device was, whether it shed, and who lived there. Minute 0 is the event's start, and loads have no noise.
 */
final class RandomEventHistory {
    static final List<String> PROGRAMS = List.of("first", "second");
    static final List<String> HOME_IDS =
            IntStream.range(0, 30).mapToObj(number -> "home " + number).toList();
    static final int MINUTE_WH = 60;

    private static final int DEVICE_COUNT = 18;
    /** The devices from this number on never change and are never selected, so that the control group's baseline is exact. */
    private static final int FIRST_CONTROL_NUMBER = 14;

    private static final int FIRST_MINUTE = -8;
    private static final int FIRST_ROUND_MINUTE = -3;
    private static final int STEP_MINUTES = 8;
    private static final int END_MINUTE = 3 * STEP_MINUTES;
    private static final int DAY_MINUTES = 24 * 60;

    final List<ModelRegion> regions =
            List.of(new ModelRegion("north", toMillis(FIRST_MINUTE)), new ModelRegion("south", toMillis(FIRST_MINUTE)));

    /** Those with a device that the event could have curtailed. */
    final Set<Payee> eligiblePayees = new HashSet<>();

    /** The minutes in which a device was curtailed in another region than its first. */
    int movedShedCount;

    private final Random random;
    private final LedgerFixture center;
    private final List<Device> devices = new ArrayList<>();
    private final Map<String, NavigableMap<Long, String>> accountsByHomeId = new HashMap<>();
    private long nowMillis = toMillis(FIRST_MINUTE);
    private int changeCount;

    record Payee(String homeId, String program) {}

    private static final class Device {
        private final DeviceRecord.Builder record = DeviceRecord.newBuilder();
        private final NavigableMap<Long, ModelRegion> ownersByStartMillis = new TreeMap<>();
        private final Set<ModelRegion> surveyingRegions = new HashSet<>();
        private final Map<Integer, Payee> payeesByCurtailedMinute = new HashMap<>();
        private final Set<Integer> missingMinutes = new HashSet<>();
        private @Nullable String optOutId;

        ModelRegion getRegion() {
            return ownersByStartMillis.lastEntry().getValue();
        }

        int findIndex() {
            return getRegion().findDeviceIndex(record.getDeviceId());
        }

        Payee getPayee() {
            return new Payee(record.getHomeId(), record.getProgram());
        }
    }

    RandomEventHistory(Random random, LedgerFixture center) {
        this.random = random;
        this.center = center;
        for (int number = 0; number < DEVICE_COUNT; number++) {
            var device = new Device();
            device.record
                    .setDeviceId("d" + number)
                    .setDeviceType(DeviceType.WATER_HEATER.ordinal())
                    .setRatedWatts(3600);
            device.ownersByStartMillis.put(0L, regions.get(number % 2));
            devices.add(device);
            changeRecord(device, number < FIRST_CONTROL_NUMBER ? HOME_IDS.get(number) : "control " + number);
        }
    }

    void runEvent() {
        boolean hasGap = random.nextBoolean();
        for (int minute = FIRST_MINUTE; minute <= END_MINUTE + 2; minute++) {
            advanceTo(toMillis(minute));
            regions.forEach(region -> region.applyEntry(entry -> entry.setEventSpec(createSpec(hasGap))));
            boolean isInForce = minute >= 0 && minute < END_MINUTE && !(hasGap && minute / STEP_MINUTES == 1);
            recordEligibility(isInForce);
            applyChanges();
            if (minute >= FIRST_ROUND_MINUTE) {
                regions.forEach(this::applyRound);
            }
            recordEligibility(isInForce);
            recordReadings(minute, isInForce);
            ModelRegion restarted = regions.get(random.nextInt(2));
            if (random.nextInt(6) == 0) {
                restarted.state.restoreSnapshot(
                        restarted.state.captureSnapshot().toList().iterator());
            }
        }
    }

    /** Adds changes of the present, a late report of an occupant, and a third of the missing readings. */
    void advanceAfterEvent(Duration duration) {
        advanceTo(nowMillis + duration.toMillis());
        regions.forEach(region -> region.applyEntry(
                entry -> entry.getSealEventsBuilder().addEventIds(EVENT_ID).setReadingIntervalSeconds(60)));
        IntStream.range(0, 3).forEach(_ -> applyChanges());
        changeOccupant(toMillis(random.nextInt(FIRST_MINUTE, END_MINUTE)));
        devices.forEach(device -> device.missingMinutes.removeIf(_ -> random.nextInt(3) == 0));
    }

    /** Returns the account at the event's start. */
    String findAccountId(String homeId) {
        Map.Entry<Long, String> occupant =
                accountsByHomeId.getOrDefault(homeId, new TreeMap<>()).floorEntry(toMillis(0));
        return occupant == null ? "" : occupant.getValue();
    }

    /** Returns the true shed of the minutes that have a reading. */
    Map<Payee, Long> sumShedWh() {
        Map<Payee, Long> shedWh = new HashMap<>();
        devices.forEach(device -> device.payeesByCurtailedMinute.forEach((minute, payee) ->
                shedWh.merge(payee, device.missingMinutes.contains(minute) ? 0L : MINUTE_WH, Long::sum)));
        return shedWh;
    }

    /** Returns the readings of the event's day and of the baseline days, for the times at which {@code region} owned each device. */
    InMemoryReadings createReadings(ModelRegion region) {
        List<DeviceReadings> series = new ArrayList<>();
        for (Device device : devices) {
            var readings = new DeviceReadings.Builder();
            for (int day = -15; day <= 0; day++) {
                for (int minute = day * DAY_MINUTES - 250; minute < day * DAY_MINUTES + 90; minute++) {
                    if (device.ownersByStartMillis
                                    .floorEntry(toMillis(minute))
                                    .getValue()
                                    .equals(region)
                            && !device.missingMinutes.contains(minute)) {
                        int wattHours = device.payeesByCurtailedMinute.containsKey(minute) ? 0 : MINUTE_WH;
                        readings.acceptReading(minute, wattHours, ReadingFlags.PRESENT);
                    }
                }
            }
            if (device.ownersByStartMillis.containsValue(region)) {
                series.add(readings.buildReadings(region.findDeviceIndex(device.record.getDeviceId())));
            }
        }
        return new InMemoryReadings(series);
    }

    private void advanceTo(long timeMillis) {
        nowMillis = timeMillis;
        regions.forEach(region -> region.advanceTo(timeMillis));
    }

    private void applyChanges() {
        for (int count = random.nextInt(4); count > 0; count--) {
            Device device = devices.get(random.nextInt(FIRST_CONTROL_NUMBER));
            changeCount++;
            switch (random.nextInt(6)) {
                case 0 -> changeRecord(device, device.record.getHomeId());
                case 1 -> changeRecord(device, HOME_IDS.get(random.nextInt(HOME_IDS.size())));
                case 2 -> changeOccupant(nowMillis);
                case 3 -> moveDevice(device);
                default -> toggleOptOut(device);
            }
        }
    }

    private void changeRecord(Device device, String homeId) {
        device.record.setHomeId(homeId).setProgram(PROGRAMS.get(random.nextInt(PROGRAMS.size())));
        device.getRegion()
                .applyChange(change -> change.getEnrollDevicesBuilder().addDevices(device.record));
    }

    private void changeOccupant(long startMillis) {
        String homeId = HOME_IDS.get(random.nextInt(FIRST_CONTROL_NUMBER));
        String accountId = "account " + ++changeCount;
        accountsByHomeId.computeIfAbsent(homeId, _ -> new TreeMap<>()).put(startMillis, accountId);
        center.setAccountFrom(homeId, accountId, startMillis);
    }

    private void toggleOptOut(Device device) {
        String removedId = device.optOutId;
        device.optOutId = removedId == null ? "r" + changeCount : null;
        regions.forEach(region -> region.applyChange(change -> {
            if (removedId == null) {
                change.getAddRestrictionBuilder()
                        .setRestrictionId(device.optOutId)
                        .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                        .addDeviceIds(device.record.getDeviceId());
            } else {
                change.getRemoveRestrictionsBuilder().addRestrictionIds(removedId);
            }
        }));
    }

    private void moveDevice(Device device) {
        if (device.ownersByStartMillis.lastKey() > nowMillis) {
            return;
        }
        ModelRegion destination = regions.get(1 - regions.indexOf(device.getRegion()));
        TransferRecord record = device.getRegion()
                .applyChange(change -> change.getReleaseDevicesBuilder().addDeviceIds(device.record.getDeviceId()))
                .getFirst();
        device.ownersByStartMillis.put(record.getTransferMillis(), destination);
        OwnershipList.Builder ownership = OwnershipList.newBuilder();
        device.ownersByStartMillis.forEach((startMillis, owner) -> ownership
                .addPeriodsBuilder()
                .setEpoch(ownership.getPeriodsCount() - 1)
                .setRegion(owner.equals(destination) ? OwnershipPeriods.LOCAL_REGION : owner.name)
                .setStartMillis(startMillis));
        destination.applyChange(change -> change.getAdoptDevicesBuilder()
                .setEpoch(changeCount + 1)
                .addRecords(record.toBuilder().setOwnership(ownership)));
    }

    /** A round surveys the devices that have arrived since the last one. */
    private void applyRound(ModelRegion region) {
        if (!region.getEvent().isRunning()) {
            region.confirmStates();
            return;
        }
        var newCandidates = new RoaringBitmap();
        var added = new RoaringBitmap();
        var released = new RoaringBitmap();
        for (int number = 0; number < DEVICE_COUNT; number++) {
            Device device = devices.get(number);
            if (device.getRegion().equals(region)) {
                if (device.surveyingRegions.add(region)) {
                    newCandidates.add(device.findIndex());
                }
                // A late survey needs an earlier selection.
                boolean needsSelection =
                        added.isEmpty() && region.getEvent().selectedDevices().isEmpty() && device.optOutId == null;
                int choice = needsSelection ? 1 : random.nextInt(8);
                if (number < FIRST_CONTROL_NUMBER && choice < 3) {
                    (choice == 0 ? released : added).add(device.findIndex());
                }
            }
        }
        region.applyRound(newCandidates, added, released);
    }

    /** A start and a round are the times at which a device can be curtailed. */
    private void recordEligibility(boolean isInForce) {
        for (Device device : devices) {
            if (isInForce && device.optOutId == null && device.surveyingRegions.contains(device.getRegion())) {
                eligiblePayees.add(device.getPayee());
            }
        }
    }

    private void recordReadings(int minute, boolean isInForce) {
        for (Device device : devices.subList(0, FIRST_CONTROL_NUMBER)) {
            if (minute >= 0 && random.nextInt(10) == 0) {
                device.missingMinutes.add(minute);
            }
            if (isInForce
                    && device.getRegion()
                            .state
                            .getShadows()
                            .getDesiredState(device.findIndex())
                            .isCurtailment()) {
                device.payeesByCurtailedMinute.put(minute, device.getPayee());
                movedShedCount += device.getRegion().equals(device.ownersByStartMillis.get(0L)) ? 0 : 1;
            }
        }
    }

    private EventSpec.Builder createSpec(boolean hasGap) {
        EventSpec.Builder spec = EventSpec.newBuilder()
                .setEventId(EVENT_ID)
                .setRevision(1)
                .setTargetWatts(1_000_000)
                .setTotalTargetWatts(1_000_000)
                .setStartMillis(toMillis(0))
                .setEndMillis(toMillis(END_MINUTE))
                .setConfirmedMillis(nowMillis);
        for (int step = 0; step < 3; step++) {
            spec.addSteps(EventSteps.createStep(
                    toMillis(step * STEP_MINUTES),
                    toMillis((step + 1) * STEP_MINUTES),
                    step != 1 ? 1000 : hasGap ? 0 : 500));
        }
        return spec;
    }

    private static long toMillis(int minute) {
        return LedgerFixture.FIRST_DAY.toEpochMilli() + minute * 60_000L;
    }
}

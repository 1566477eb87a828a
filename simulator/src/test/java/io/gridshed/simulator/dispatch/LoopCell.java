package io.gridshed.simulator.dispatch;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElseGet;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellListener;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.dispatch.ConfirmationPlanner;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.ObservedPresence;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.PresencePlanner;
import io.gridshed.dispatch.ReboundMeter;
import io.gridshed.dispatch.RoundPlanner;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.settlement.readings.MeterSurveyor;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.random.RandomStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * One region in simulated time: the real state machine and planner, and appliances behind a lossy link. A command
 * arrives in the next one-second tick unless it is lost, and each device reports once per keepalive interval and when its resident overrides.
 */
final class LoopCell {
    static final String PROGRAM = "residential";
    static final int FEEDER_COUNT = 10;

    private static final int KEEPALIVE_SECONDS = 25;
    private static final double LOSS_PROBABILITY = 0.1;
    private static final double OFFLINE_FRACTION = 0.05;
    private static final int ENROLLMENT_BATCH_SIZE = 20_000;

    final String name;
    final CellStateMachine state = new CellStateMachine();
    final List<LoopDevice> devices = new ArrayList<>();
    final SplittableRandom random;
    RoundPlanner planner;
    Feedback feedback = Feedback.CONTROL_GROUP;

    /** While set, devices report and receive no command, as behind an overloaded gateway. */
    boolean isDeliveryStalled;
    /** Presence is committed before every so many rounds. A large study raises this to save time. */
    int presenceRoundCount = 1;

    private final LoopFleet fleet;
    private final DispatchSettings settings;
    private final int firstDeviceNumber;
    private final RoaringBitmap commandedDevices = new RoaringBitmap();
    private final BitSet zeroMeterDevices = new BitSet();
    private final BitSet disqualifiedDevices = new BitSet();
    private final BitSet devicesWithHistory = new BitSet();

    /** Whether the fleet's dead meters report 0 W yet. */
    boolean haveMetersFailed = true;

    private final LocalOptOutEntry.Builder optOuts = LocalOptOutEntry.newBuilder();
    private final Map<Long, RoaringBitmap> overridingDevicesBySecond = new HashMap<>();
    private DeviceObservations observations = new DeviceObservations();
    private RoaringBitmap undeliveredDevices = new RoaringBitmap();
    private long nowMillis;
    private long logIndex;
    private long centerSequence;

    LoopCell(
            String name,
            LoopFleet fleet,
            DispatchSettings settings,
            int firstDeviceNumber,
            int deviceCount,
            long seed,
            long originMillis) {
        this.name = name;
        this.fleet = fleet;
        this.settings = settings;
        this.firstDeviceNumber = firstDeviceNumber;
        random = new SplittableRandom(seed * 31 + name.hashCode());
        nowMillis = originMillis;
        planner = new RoundPlanner(readObservations(), settings);
        applyEntry(createEntry().setInitializeCellId(name));
        applyChange(RegistryChange.newBuilder()
                .setSetEpoch(SetEpoch.newBuilder().setCellId(name).setEpoch(1)));
        enrollDevices(deviceCount, seed);
        state.addListener(new CellListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                undeliveredDevices.or(deviceIndexes);
                commandedDevices.or(deviceIndexes);
            }
        });
    }

    void deliverSpec(EventSpec spec) {
        commitPresence();
        applyEntry(createEntry().setEventSpec(spec));
    }

    void applyRound(RoundEntry planned) {
        applyEntry(createEntry()
                .setRound(RoundCompactor.compactRound(
                        getEvent(planned.getEventId()).createRoundBasis(state.getCandidateTable()), planned)));
    }

    /** Commits a cancelled event with {@code controllerState}, so that the region knows what an event of another run measured. */
    void addEarlierEvent(ControllerState controllerState) {
        EventSpec.Builder spec = EventSpec.newBuilder()
                .setEventId("earlier-" + logIndex)
                .setRevision(1)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 1000);
        applyEntry(createEntry().setEventSpec(spec));
        applyEntry(createEntry()
                .setRound(RoundEntry.newBuilder()
                        .setEventId(spec.getEventId())
                        .setEventRevision(1)
                        .setDesign(EventDesign.getDefaultInstance())
                        .setControllerState(controllerState)));
        applyEntry(createEntry().setEventSpec(spec.setRevision(2).setIsCancelled(true)));
    }

    void commitPresence() {
        new PresencePlanner(state, new ObservedPresence(readObservations(), settings))
                .commitAllChanges(nowMillis, entry -> applyEntry(createEntry().setPresence(entry)));
    }

    private CellObservations readObservations() {
        return PartitionReader.readWholeRegion(state, observations, settings);
    }

    void commitConfirmations() {
        ConfirmationPlanner.planEntry(readObservations(), nowMillis)
                .ifPresent(entry -> applyEntry(createEntry().setConfirmations(entry)));
    }

    void applyChange(RegistryChange.Builder change) {
        applyEntry(createEntry().setRegistryChange(change.setCenterSequence(++centerSequence)));
    }

    CellEvent getEvent(String eventId) {
        return state.findEvent(eventId).orElseThrow();
    }

    /** Excludes the meters that a day of history shows to be faulty. Call at the origin. */
    void qualifyMeters() {
        var history = new LoopHistory(deviceIndex -> devices.get(deviceIndex).appliance, zeroMeterDevices);
        var survey = MeterSurveyor.surveyMeters(state.getRegistry(), history, 1, nowMillis, () -> {});
        disqualifiedDevices.or(survey.copyDisqualifiedDevices());
        devicesWithHistory.or(survey.copyDevicesWithHistory());
        observations.setDevicesWithHistory(devicesWithHistory);
        observations.setDisqualifiedDevices(disqualifiedDevices);
    }

    /** Commits the hourly loads of the history that this region's devices have in {@code model}. */
    void commitLoads(ApplianceModel model, long startMillis, int hourCount) {
        commitLoads(
                new LoopHistory(
                        deviceIndex -> model.createAppliance(
                                firstDeviceNumber + deviceIndex,
                                state.getRegistry().getDeviceType(deviceIndex),
                                name),
                        zeroMeterDevices),
                startMillis,
                hourCount);
    }

    void commitLoads(ReadingSource readings, long startMillis, int hourCount) {
        new LoadSurveyor(
                        state.getRegistry(),
                        disqualifiedDevices::get,
                        readings,
                        settings.previewInterval().toMillis())
                .surveyHours(1, startMillis, hourCount, ZoneOffset.UTC)
                .forEach(loads -> applyEntry(createEntry().setLoads(loads)));
    }

    /** Commits a temperature for each of {@code hourCount} hours from {@code startMillis}. */
    void importWeather(long startMillis, int hourCount, LongToDoubleFunction getCelsius) {
        var series = TimeSeries.newBuilder().setName(TimeSeriesStore.TEMPERATURE);
        for (int hour = 0; hour < hourCount; hour++) {
            long timeMillis = startMillis + hour * settings.previewInterval().toMillis();
            series.addTimeMillis(timeMillis).addValues((float) getCelsius.applyAsDouble(timeMillis));
        }
        applyChange(RegistryChange.newBuilder().setPutTemperatures(series));
    }

    /** Discards the planner's caches, as a change of leader does, and after a restart the observations too. */
    void replaceLeader(boolean isRestarted) {
        observations = isRestarted ? new DeviceObservations() : observations;
        observations.setDevicesWithHistory(devicesWithHistory);
        observations.setDisqualifiedDevices(disqualifiedDevices);
        planner = new RoundPlanner(readObservations(), settings);
    }

    /** Skips to {@code originMillis} and gives every device a new appliance, also in size, and no opt-out. */
    void startDay(long seed, long originMillis) {
        ApplianceModel model = fleet.createModel(seed, originMillis);
        nowMillis = originMillis;
        commandedDevices.clear();
        overridingDevicesBySecond.clear();
        for (int deviceIndex = 0; deviceIndex < devices.size(); deviceIndex++) {
            LoopDevice device = devices.get(deviceIndex);
            device.advanceTo(Math.min(originMillis, state.getLoggedTimeMillis()));
            device.appliance = model.createAppliance(
                    firstDeviceNumber + deviceIndex, state.getRegistry().getDeviceType(deviceIndex), name);
            device.startCount = 0;
            if (device.cloud != null) {
                device.cloud.clearIntervals();
            }
            device.curtailedMillis = 0;
            if (device.isOptedOut) {
                setOptOut(deviceIndex, false);
            }
        }
    }

    /** Skips to {@code seconds} before {@code timeMillis}, runs until then, and commits the presence. */
    void reportAllDevices(long timeMillis, int seconds) {
        nowMillis = timeMillis - 1000L * seconds;
        while (nowMillis < timeMillis) {
            runTick();
        }
        commitPresence();
    }

    void setOptOut(int deviceIndex, boolean isOptedOut) {
        LoopDevice device = devices.get(deviceIndex);
        device.advanceTo(nowMillis);
        device.isOptedOut = isOptedOut;
        optOuts.addDeviceIndexes(deviceIndex)
                .addCounters(++device.optOutCounter)
                .addIsOptedOut(isOptedOut);
        undeliveredDevices.add(deviceIndex);
    }

    void runTick() {
        // A node surveys the meters at its start, with or without history.
        observations.setDisqualifiedDevices(disqualifiedDevices);
        nowMillis += 1000;
        if (nowMillis % LoopCloud.INTERVAL_MILLIS == 0) {
            devices.forEach(device -> device.meterInterval(nowMillis));
        }
        RoaringBitmap pushed = undeliveredDevices;
        undeliveredDevices = new RoaringBitmap();
        pushed.or(requireNonNullElseGet(overridingDevicesBySecond.remove(nowMillis / 1000), RoaringBitmap::new));
        pushed.forEach((int deviceIndex) -> synchronizeDevice(deviceIndex));
        // Device indexes say nothing about load, so a contiguous block is as good as a random phase, and faster.
        int blockSize = Math.ceilDiv(devices.size(), KEEPALIVE_SECONDS);
        int firstIndex = blockSize * (int) (nowMillis / 1000 % KEEPALIVE_SECONDS);
        for (int i = firstIndex; i < Math.min(devices.size(), firstIndex + blockSize); i++) {
            synchronizeDevice(i);
        }
        if (optOuts.getCountersCount() > 0) {
            applyEntry(createEntry().setLocalOptOuts(optOuts.build()));
            optOuts.clear();
        }
        commitConfirmations();
        if (state.isWorkDue(nowMillis)) {
            applyEntry(createEntry().setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        }
        for (CellEvent listed : state.getEvents()) {
            CellEvent event = getEvent(listed.getEventId());
            if (RoundSchedule.isRoundDue(event, nowMillis, settings)) {
                if (event.getRoundNumber() % presenceRoundCount == 0) {
                    commitPresence();
                }
                applyRound(planner.planRound(event, nowMillis, random.nextLong()));
            } else if (ReboundMeter.isMeasurementDue(event, nowMillis, settings)) {
                applyEntry(createEntry().setRound(planner.measureRebound(event, nowMillis)));
            }
        }
    }

    /** Returns the true energy shed since the day began, and the true shed at this instant. */
    ClosedLoop.Truth measureTruth() {
        double wattHours = 0;
        double watts = 0;
        for (int deviceIndex : commandedDevices.toArray()) {
            LoopDevice device = devices.get(deviceIndex);
            device.advanceTo(nowMillis);
            wattHours += device.appliance.getBaselineEnergyWattHours() - device.appliance.getEnergyWattHours();
            watts += device.appliance.getBaselinePowerWatts() - device.appliance.getPowerWatts();
        }
        return new ClosedLoop.Truth(wattHours, watts);
    }

    private void synchronizeDevice(int deviceIndex) {
        LoopDevice device = devices.get(deviceIndex);
        if (!device.isOnline) {
            return;
        }
        if (random.nextDouble() < LOSS_PROBABILITY) {
            undeliveredDevices.add(deviceIndex);
            return;
        }
        device.advanceTo(nowMillis);
        if (device.appliance.isOverridden() && !device.isOptedOut) {
            setOptOut(deviceIndex, true);
            device.advanceTo(nowMillis);
        }
        if (!isDeliveryStalled && state.getShadows().getIndex(deviceIndex) > device.appliedIndex) {
            if (device.cloud == null || device.cloud.isCommandDue(nowMillis, random)) {
                device.applyState(state.getShadows().getDesiredState(deviceIndex), nowMillis);
            } else {
                undeliveredDevices.add(deviceIndex);
            }
        }
        long horizonMillis = nowMillis + KEEPALIVE_SECONDS * 1000L;
        long overrideMillis = device.appliance.findOverrideMillis(horizonMillis);
        if (overrideMillis < horizonMillis) {
            overridingDevicesBySecond
                    .computeIfAbsent(Math.ceilDiv(overrideMillis, 1000), _ -> new RoaringBitmap())
                    .add(deviceIndex);
        }
        boolean isBattery = state.getRegistry().getDeviceType(deviceIndex) == DeviceType.BATTERY;
        int powerWatts = haveMetersFailed && zeroMeterDevices.get(deviceIndex)
                ? 0
                : feedback.getReportedWatts(
                        device,
                        isBattery,
                        nowMillis,
                        Math.round(86_400_000 / fleet.behavior().timeFactor()));
        if (device.cloud != null) {
            long endMillis = device.cloud.getPublishedEndMillis(nowMillis);
            powerWatts = device.cloud.getIntervalWatts(device.appliance, endMillis);
            observations.recordPowerTime(deviceIndex, endMillis - LoopCloud.INTERVAL_MILLIS / 2);
        }
        observations.recordContact(deviceIndex, nowMillis);
        observations.recordConfirmation(deviceIndex, device.appliedIndex);
        observations.recordMeasurement(
                deviceIndex,
                PowerMeasurement.packMeasurement(nowMillis, powerWatts, device.isCurtailed),
                device.appliedIndex);
    }

    private void enrollDevices(int deviceCount, long seed) {
        ApplianceModel model = fleet.createModel(seed, nowMillis);
        var batch = EnrollDevices.newBuilder();
        for (int deviceNumber = firstDeviceNumber; devices.size() < deviceCount; deviceNumber++) {
            DeviceType type = fleet.drawDeviceType(seed, deviceNumber);
            var device = new LoopDevice(
                    model.createAppliance(deviceNumber, type, name), model.getEnrolledWatts(deviceNumber, type, name));
            device.isOnline = random.nextDouble() >= OFFLINE_FRACTION;
            zeroMeterDevices.set(
                    devices.size(),
                    type == DeviceType.THERMOSTAT
                            && RandomStream.drawUniform(seed, deviceNumber, "zero meter")
                                    < fleet.zeroThermostatFraction());
            devices.add(device);
            DeviceRecord.Builder record = model.createRecord(deviceNumber, type, name);
            device.cloud = fleet.clouds().enrollDevice(record, seed, deviceNumber);
            batch.addDevices(record.setDeviceId("d" + deviceNumber)
                    .setFeeder("f" + deviceNumber % FEEDER_COUNT)
                    .setHomeId(fleet.getHomeId(deviceNumber))
                    .setProgram(PROGRAM));
            if (batch.getDevicesCount() == ENROLLMENT_BATCH_SIZE || devices.size() == deviceCount) {
                applyChange(RegistryChange.newBuilder().setEnrollDevices(batch.build()));
                batch.clear();
            }
        }
    }

    private ControlEntry.Builder createEntry() {
        return CellStateMachine.createEntry(nowMillis);
    }

    private void applyEntry(ControlEntry.Builder entry) {
        ControlResult result = state.applyEntry(++logIndex, entry.build());
        checkState(result.getRejection() == Rejection.REJECTION_NONE, "%s", result.getDetail());
    }
}

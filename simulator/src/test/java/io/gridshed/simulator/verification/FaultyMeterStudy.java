package io.gridshed.simulator.verification;

import com.google.common.math.Stats;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.settlement.readings.MeterSurveyor;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.MeterFault;
import io.gridshed.simulator.appliance.MeterSettings;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far 1% faulty meters move the verified total of the field fleet, through the production qualification and
 * verifier. Each figure is a difference from the same appliances and arms with working meters, which removes their noise.
 */
final class FaultyMeterStudy {
    static final double MID_EVENT_SECONDS = 1800;
    static final double EVENT_START_SECONDS = 0;

    private static final Path SCENARIO_FILE = Path.of("../scenarios/field-hold.yaml");
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");
    private static final int INTERVAL_SECONDS = 300;
    private static final int HISTORY_COUNT = 288;
    private static final int WINDOW_COUNT = 12;
    private static final double TREATED_FRACTION = 0.3;
    private static final double FAULTY_FRACTION = 0.01;

    private final Population population;
    private final DeviceTable table = new DeviceTable();
    private final DeviceRegistry registry = new DeviceTableView(() -> table);
    private final List<MeteredDevice> workingDevices = new ArrayList<>();
    private final double workingError;

    /** @param wattHours the readings of the history, then those of the window */
    private record MeteredDevice(int[] wattHours, double trueShedWh) {}

    private record History(List<MeteredDevice> devices) implements ReadingSource {
        @Override
        public int getIntervalSeconds() {
            return INTERVAL_SECONDS;
        }

        @Override
        public ReadingBlock readBlock(ReadingQuery query) {
            var block = new ReadingBlock(query, INTERVAL_SECONDS);
            for (int index = query.firstDeviceIndex(); index < query.endDeviceIndex(); index++) {
                block.addReadings(index, 0, devices.get(index).wattHours(), 0, HISTORY_COUNT, 0);
            }
            return block;
        }

        @Override
        public long getLastChangeIndex(long startMillis, long endMillis) {
            return 1;
        }
    }

    FaultyMeterStudy(int deviceCount, long seed) {
        population = new Population(
                ScenarioFiles.readScenario(SCENARIO_FILE, new ScenarioFiles.Overrides(seed, deviceCount, Map.of()))
                        .scenario()
                        .getFleetDefinition());
        ApplianceModel model = createModel(List.of());
        for (int index = 0; index < deviceCount; index++) {
            table.getDeviceIds().addId(seed + "-" + index);
            table.setRecord(
                    index,
                    model.createRecord(index, population.getType(index), "").build());
            table.setValue(DeviceField.IS_OWNED, index, 1);
            workingDevices.add(meterDevice(model, index));
        }
        table.publishDevices();
        workingError = computeRelativeError(workingDevices);
    }

    /** Arguments: device count and seed count. The working directory must be that of this module. */
    public static void main(String[] arguments) {
        List<FaultyMeterStudy> studies = createStudies(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        System.out.printf(
                "Working meters disqualified: %d, of which not idle all day: %d%n",
                studies.stream()
                        .mapToInt(study -> study.findDisqualifiedDevices(study.workingDevices)
                                .cardinality())
                        .sum(),
                studies.stream()
                        .mapToInt(FaultyMeterStudy::countFalseDisqualifications)
                        .sum());
        for (MeterFault.Kind kind : MeterFault.Kind.values()) {
            System.out.printf(
                    "%s: before the event %s, from its start %s, from its middle %s%n",
                    kind,
                    formatShifts(measureShifts(studies, List.of(kind), null)),
                    formatShifts(measureShifts(studies, List.of(kind), EVENT_START_SECONDS)),
                    formatShifts(measureShifts(studies, List.of(kind), MID_EVENT_SECONDS)));
        }
    }

    static List<FaultyMeterStudy> createStudies(int deviceCount, int seedCount) {
        return LongStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToObj(seed -> new FaultyMeterStudy(deviceCount, seed))
                .toList();
    }

    /** Returns the change of each study's verified total, relative to its true one. The kinds share the faulty meters. */
    static Stats measureShifts(
            List<FaultyMeterStudy> studies, List<MeterFault.Kind> kinds, @Nullable Double startAtSeconds) {
        List<MeterFault> faults = kinds.stream()
                .map(kind -> new MeterFault(kind, FAULTY_FRACTION / kinds.size(), startAtSeconds))
                .toList();
        return Stats.of(studies.parallelStream().mapToDouble(study -> study.measureShift(faults)));
    }

    /** Leaves out the few water heaters whose modelled history has no heating: they look like a dead meter. */
    int countFalseDisqualifications() {
        return (int) findDisqualifiedDevices(workingDevices).stream()
                .filter(index -> Arrays.stream(workingDevices.get(index).wattHours(), 0, HISTORY_COUNT)
                        .anyMatch(wattHours -> wattHours != 0))
                .count();
    }

    private double measureShift(List<MeterFault> faults) {
        ApplianceModel model = createModel(faults);
        List<MeteredDevice> devices = IntStream.range(0, workingDevices.size())
                .mapToObj(index -> model.hasMeterFault(index) ? meterDevice(model, index) : workingDevices.get(index))
                .toList();
        return computeRelativeError(devices) - workingError;
    }

    private BitSet findDisqualifiedDevices(List<MeteredDevice> devices) {
        return MeterSurveyor.surveyMeters(registry, new History(devices), 1, START.toEpochMilli(), () -> {})
                .copyDisqualifiedDevices();
    }

    private double computeRelativeError(List<MeteredDevice> devices) {
        BitSet disqualified = findDisqualifiedDevices(devices);
        List<Participant> participants = new ArrayList<>();
        List<DeviceReadings> readings = new ArrayList<>();
        double trueShedWh = 0;
        for (int index = 0; index < devices.size(); index++) {
            readings.add(ingestWindow(index, devices.get(index)));
            if (!disqualified.get(index)) {
                DeviceType type = registry.getDeviceType(index);
                participants.add(Participant.createUnregistered(
                        registry.getDeviceId(index), index, type.getExternalName(), type.ordinal(), isTreated(index)));
                trueShedWh += devices.get(index).trueShedWh();
            }
        }
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                START,
                START.plusSeconds((long) WINDOW_COUNT * INTERVAL_SECONDS),
                INTERVAL_SECONDS,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                /* lookBackDays= */ 0,
                VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT);
        InMemoryResult result = InMemoryResult.computeResult(parameters, participants, new InMemoryReadings(readings));
        return result.summary().computeTotals().shedWh() / trueShedWh - 1;
    }

    private DeviceReadings ingestWindow(int index, MeteredDevice device) {
        MeterRange range = registry.getMeterRange(index);
        var readings = new DeviceReadings.Builder();
        for (int offset = 0; offset < WINDOW_COUNT; offset++) {
            int wattHours = device.wattHours()[HISTORY_COUNT + offset];
            int flag = range.isPlausibleEnergy(wattHours, INTERVAL_SECONDS) ? 0 : ReadingFlags.IMPOSSIBLE;
            readings.acceptReading(offset, wattHours, ReadingFlags.PRESENT | flag);
        }
        return readings.buildReadings(index);
    }

    private MeteredDevice meterDevice(ApplianceModel model, int index) {
        DeviceType type = population.getType(index);
        Appliance appliance = model.createAppliance(index, type);
        int[] wattHours = new int[HISTORY_COUNT + WINDOW_COUNT];
        appliance.fillHistory(
                START.minus(MeterSurveyor.WINDOW).toEpochMilli(), INTERVAL_SECONDS, wattHours, HISTORY_COUNT);
        if (isTreated(index)) {
            appliance.startCurtailment(AccuracyStudy.createAction(type), ComfortLimit.APPLIANCE_DEFAULT);
        }
        for (int offset = 0; offset < WINDOW_COUNT; offset++) {
            long counterWh = Math.round(appliance.getReportedWattHours());
            appliance.advanceTo(
                    START.plusSeconds((offset + 1L) * INTERVAL_SECONDS).toEpochMilli());
            wattHours[HISTORY_COUNT + offset] = (int) (Math.round(appliance.getReportedWattHours()) - counterWh);
        }
        return new MeteredDevice(wattHours, appliance.getBaselineEnergyWattHours() - appliance.getEnergyWattHours());
    }

    private boolean isTreated(int index) {
        return RandomStream.drawUniform(population.getDefinition().seed(), index, "arm") < TREATED_FRACTION;
    }

    private ApplianceModel createModel(List<MeterFault> faults) {
        FleetDefinition definition = population.getDefinition();
        FleetSettings fleet = definition.fleet();
        var meters = new MeterSettings(fleet.ratingErrorSigma(), fleet.meterNoiseSigma(), faults);
        return new ApplianceModel(
                fleet.loadModel(),
                fleet.deviceTypes(),
                definition.behavior(),
                meters,
                null,
                definition.seed(),
                START.toEpochMilli());
    }

    private static String formatShifts(Stats shifts) {
        return "%+.2f%% (%+.2f to %+.2f)".formatted(100 * shifts.mean(), 100 * shifts.min(), 100 * shifts.max());
    }
}

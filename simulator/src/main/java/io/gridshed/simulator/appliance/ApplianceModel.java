package io.gridshed.simulator.appliance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.random.WeightedChoice;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates the appliances of one fleet. Thread-safe. An appliance is a function of the constructor's
 * arguments and its device number, so every shard of a fleet, and the writer of the device file, get the same one.
 */
public final class ApplianceModel {
    /** An enrolled meter range exceeds the true one by this factor, which allows for noise. */
    private static final double METER_RANGE_FACTOR = 1.5;

    private final LoadModel loadModel;
    private final Map<DeviceType, DeviceTypeSettings> deviceTypes;
    private final BehaviorSettings behavior;
    private final @Nullable LoadTrace trace;
    private final long seed;
    private final ApplianceClock clock;
    private final Weather weather;
    private final MeterSettings meters;
    private final TimelineStart timeline;
    private final Map<DeviceType, WeightedChoice<ResponseClass>> responseChoices = new EnumMap<>(DeviceType.class);
    private final Map<DeviceType, WeightedChoice<MeteringClass>> meteringChoices = new EnumMap<>(DeviceType.class);

    /** Creates a model without rating errors, meter noise or meter faults. */
    public ApplianceModel(
            LoadModel loadModel,
            Map<DeviceType, DeviceTypeSettings> deviceTypes,
            BehaviorSettings behavior,
            @Nullable LoadTrace trace,
            long seed,
            long originMillis) {
        this(loadModel, deviceTypes, behavior, MeterSettings.EXACT, trace, seed, originMillis);
    }

    /**
     * @param trace required by {@link LoadModel#TRACE}, and otherwise ignored
     * @param originMillis the wall time at which appliances start; earlier times are history. The timeline
     *     starts then too, unless {@link #deferTimeline} is called.
     */
    public ApplianceModel(
            LoadModel loadModel,
            Map<DeviceType, DeviceTypeSettings> deviceTypes,
            BehaviorSettings behavior,
            MeterSettings meters,
            @Nullable LoadTrace trace,
            long seed,
            long originMillis) {
        checkSettings(loadModel, deviceTypes);
        this.loadModel = loadModel;
        this.deviceTypes = Map.copyOf(deviceTypes);
        this.behavior = behavior;
        this.trace = loadModel == LoadModel.TRACE ? checkPresent("fleet.trace_file", trace) : null;
        this.seed = seed;
        this.clock = new ApplianceClock(originMillis, behavior.timeFactor(), behavior.startHour());
        weather = new Weather(behavior.weather(), seed);
        this.meters = meters;
        timeline = new TimelineStart(originMillis);
        deviceTypes.forEach((type, settings) -> {
            if (!settings.response().isEmpty()) {
                responseChoices.put(type, new WeightedChoice<>(settings.response(), ResponseClass::fraction));
            }
            if (!settings.metering().isEmpty()) {
                meteringChoices.put(type, new WeightedChoice<>(settings.metering(), MeteringClass::fraction));
            }
        });
    }

    public double getOutdoorCelsius(long timeMillis) {
        return weather.getOutdoorCelsius(clock.getHour(timeMillis));
    }

    /** Keeps the meter faults that have a {@code start_at_s} from starting before {@link #startTimeline}. */
    public void deferTimeline() {
        timeline.setStartMillis(TimelineStart.NOT_STARTED);
    }

    /** Sets the wall time from which each meter fault's {@code start_at_s} counts. */
    public void startTimeline(long timeMillis) {
        timeline.setStartMillis(timeMillis);
    }

    /** Throws an IllegalArgumentException if {@code deviceTypes} lacks a value that {@code loadModel} needs. */
    public static void checkSettings(LoadModel loadModel, Map<DeviceType, DeviceTypeSettings> deviceTypes) {
        deviceTypes.forEach((type, settings) -> checkArgument(
                loadModel == LoadModel.PHYSICAL || settings.shedKwMean() > 0,
                "device_types.%s.shed_kw_mean=%s must be positive unless load_model is physical",
                type.getExternalName(),
                settings.shedKwMean()));
        deviceTypes.forEach((type, settings) -> checkArgument(
                settings.selfConsumptionFraction() == 0
                        || (loadModel == LoadModel.PHYSICAL && type == DeviceType.BATTERY),
                "device_types.%s.self_consumption_fraction=%s applies only to batteries under load_model=physical",
                type.getExternalName(),
                settings.selfConsumptionFraction()));
    }

    /** Returns the appliance of a device whose region has no {@code enrolled_kw_error_by_region}. */
    public Appliance createAppliance(int deviceNumber, DeviceType type) {
        return createAppliance(deviceNumber, type, "");
    }

    /** Returns the appliance in its state at {@code originMillis}. */
    public Appliance createAppliance(int deviceNumber, DeviceType type, String region) {
        Appliance appliance = createLoad(deviceNumber, type);
        WeightedChoice<ResponseClass> responses = responseChoices.get(type);
        if (responses != null) {
            var random = new RandomStream(seed, deviceNumber, "response");
            appliance.setActuator(new Actuator(responses.chooseItem(random.nextDouble()), clock, random));
        }
        MeteringClass metering = chooseMetering(deviceNumber, type);
        MeterFault fault = chooseFault(deviceNumber);
        if (!metering.equals(MeteringClass.DEFAULT) || meters.noiseSigma() > 0 || fault != null) {
            int enrolledWatts = drawEnrolledWatts(deviceNumber, appliance, region);
            var meter = new Meter(
                    appliance, metering, enrolledWatts, drawSolarWatts(deviceNumber, metering), meters.noiseSigma());
            if (fault != null) {
                MeterRange range = MeterRange.fromRecord(
                        createRecord(deviceNumber, type, region).build());
                meter.injectFault(fault, timeline, range.maximumWatts());
            }
            appliance.setMeter(meter);
        }
        return appliance;
    }

    /** Returns whether the device's meter is faulty at any time. */
    public boolean hasMeterFault(int deviceNumber) {
        return chooseFault(deviceNumber) != null;
    }

    /**
     * Returns the type, rating and metering that the utility enrolls. A bound of the meter range is set only where the
     * default is too narrow for the device.
     */
    public DeviceRecord.Builder createRecord(int deviceNumber, DeviceType type, String region) {
        Appliance appliance = createLoad(deviceNumber, type);
        MeteringClass metering = chooseMetering(deviceNumber, type);
        int enrolledWatts = drawEnrolledWatts(deviceNumber, appliance, region);
        double factor = METER_RANGE_FACTOR
                * (metering.kind() == MeteringKind.RUNTIME ? enrolledWatts / appliance.getRatedWatts() : 1);
        int exportWatts = (int) (factor * (drawSolarWatts(deviceNumber, metering) - appliance.getMinimumWatts()));
        int importWatts = (int) (factor * appliance.getMaximumWatts());
        MeterRange defaultRange = MeterRange.resolveRange(type, enrolledWatts, 0, 0);
        return DeviceRecord.newBuilder()
                .setDeviceType(type.ordinal())
                .setRatedWatts(enrolledWatts)
                .setMeteringKind(metering.kind().ordinal())
                .setRefreshSeconds(metering.refreshS())
                .setIsMeterRangeKnown(true)
                .setMeterExportLimitWatts(exportWatts > -defaultRange.minimumWatts() ? exportWatts : 0)
                .setMeterImportLimitWatts(importWatts > defaultRange.maximumWatts() ? importWatts : 0);
    }

    /** Returns the rated power for the device file, which includes the enrollment errors. */
    public int getEnrolledWatts(int deviceNumber, DeviceType type, String region) {
        return drawEnrolledWatts(deviceNumber, createLoad(deviceNumber, type), region);
    }

    /** Returns the appliance without its actuator and meter. */
    private Appliance createLoad(int deviceNumber, DeviceType type) {
        var random = new RandomStream(seed, deviceNumber, "appliance");
        var identity = new Appliance.Identity(clock, behavior, weather, type, random);
        Appliance appliance;
        if (loadModel == LoadModel.PHYSICAL) {
            appliance = switch (type) {
                case THERMOSTAT -> new PhysicalThermostat(identity);
                case WATER_HEATER -> new PhysicalWaterHeater(identity);
                case BATTERY ->
                    isSelfConsuming(deviceNumber) ? new SelfConsumingBattery(identity) : new PhysicalBattery(identity);
                case EV_CHARGER -> new PhysicalEvCharger(identity);
            };
        } else {
            var settings = checkPresent("device_types." + type.getExternalName(), deviceTypes.get(type));
            appliance = trace == null
                    ? new StatisticalAppliance(identity, settings)
                    : new TraceAppliance(identity, settings, trace);
        }
        appliance.startStep();
        return appliance;
    }

    private int drawEnrolledWatts(int deviceNumber, Appliance appliance, String region) {
        double sigma = meters.ratingErrorSigma();
        double gaussian = new RandomStream(seed, deviceNumber, "rating error").nextGaussian();
        double errorFactor = behavior.enrolledKwErrorByRegion().getOrDefault(region, 1.0)
                * Math.exp(sigma * gaussian - sigma * sigma / 2);
        return (int) Math.max(1, Math.round(appliance.getRatedWatts() * errorFactor));
    }

    private MeteringClass chooseMetering(int deviceNumber, DeviceType type) {
        WeightedChoice<MeteringClass> choice = meteringChoices.get(type);
        return choice == null
                ? MeteringClass.DEFAULT
                : choice.chooseItem(RandomStream.drawUniform(seed, deviceNumber, "metering"));
    }

    private @Nullable MeterFault chooseFault(int deviceNumber) {
        return meters.chooseFault(RandomStream.drawUniform(seed, deviceNumber, "meter fault"));
    }

    private double drawSolarWatts(int deviceNumber, MeteringClass metering) {
        return 1000 * metering.solarKw().drawValue(new RandomStream(seed, deviceNumber, "solar"));
    }

    private boolean isSelfConsuming(int deviceNumber) {
        DeviceTypeSettings settings = deviceTypes.get(DeviceType.BATTERY);
        return settings != null
                && RandomStream.drawUniform(seed, deviceNumber, "self-consumption")
                        < settings.selfConsumptionFraction();
    }
}

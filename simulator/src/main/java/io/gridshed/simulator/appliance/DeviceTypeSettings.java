package io.gridshed.simulator.appliance;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFractionSum;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.gridshed.simulator.fleet.settings.Transport;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The scenario key {@code fleet.device_types.TYPE}. The physical model ignores the keys from {@code
 * loadKwMean} to {@code activeFraction}.
 *
 * @param fraction this type's share of the fleet
 * @param loadKwMean mean load while active
 * @param shedKwMean mean load reduction while active and curtailed; it is also the true rated power
 * @param shedKwSigma sigma of the log-normal size factor, which scales both load and shed
 * @param activeFraction the share of time during which a device is active; default 1
 * @param selfConsumptionFraction the share of physical batteries that supply their home's load without a command
 * @param response how late the appliances obey; at once if empty
 * @param metering what the devices know of their power; all have a power meter if empty
 * @param transports the shares of the transports, of which all but {@code coap} end in connectors. If it is empty, {@code mqtt_fraction} applies.
 */
public record DeviceTypeSettings(
        Double fraction,
        double loadKwMean,
        double shedKwMean,
        double shedKwSigma,
        Double activeFraction,
        double selfConsumptionFraction,
        List<ResponseClass> response,
        List<MeteringClass> metering,
        Map<Transport, Double> transports) {
    public DeviceTypeSettings {
        checkFraction("fraction", checkPresent("fraction", fraction));
        checkNonNegative("load_kw_mean", loadKwMean);
        checkNonNegative("shed_kw_mean", shedKwMean);
        checkNonNegative("shed_kw_sigma", shedKwSigma);
        activeFraction = requireNonNullElse(activeFraction, 1.0);
        checkFraction("active_fraction", activeFraction);
        checkFraction("self_consumption_fraction", selfConsumptionFraction);
        response = checkClasses("response", response, ResponseClass::fraction);
        metering = checkClasses("metering", metering, MeteringClass::fraction);
        if (transports == null || transports.isEmpty()) {
            transports = Map.of();
        } else {
            transports.forEach((transport, share) -> checkFraction(
                    "transports." + transport.getExternalName(),
                    checkPresent("transports." + transport.getExternalName(), share)));
            checkFractionSum(
                    "transports",
                    transports.values().stream().mapToDouble(share -> share).sum());
            transports = Maps.immutableEnumMap(transports);
        }
    }

    /** Creates settings for appliances that obey at once and have a power meter. */
    public DeviceTypeSettings(
            double fraction, double loadKwMean, double shedKwMean, double shedKwSigma, double activeFraction) {
        this(fraction, loadKwMean, shedKwMean, shedKwSigma, activeFraction, 0, List.of(), List.of(), Map.of());
    }

    /** Returns settings for the physical model. */
    public static DeviceTypeSettings ofFraction(double fraction) {
        return new DeviceTypeSettings(fraction, 0, 0, 0, 1.0);
    }

    private static <T> List<T> checkClasses(String key, @Nullable List<T> classes, ToDoubleFunction<T> getFraction) {
        if (classes == null || classes.isEmpty()) {
            return List.of();
        }
        classes.forEach(item -> checkPresent(key + "[].fraction", item));
        checkFractionSum(key, classes.stream().mapToDouble(getFraction).sum());
        return List.copyOf(classes);
    }
}

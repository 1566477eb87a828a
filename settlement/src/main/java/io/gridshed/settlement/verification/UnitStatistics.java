package io.gridshed.settlement.verification;

import io.gridshed.proto.results.UnitStatisticsMessage;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The sums behind a result's standard error. The errors of a randomization unit's devices are added before they are squared, also
 * across strata and pages. Only the units that have devices outside the added pages take memory. Not thread-safe.
 */
public final class UnitStatistics {
    private static final class OpenUnit {
        private final NavigableMap<StratumKey, ControlError> errors = new TreeMap<>();
        private double noMarginWh;
    }

    private final Map<StratumKey, StratumStatistics> strata = new TreeMap<>();
    private final Map<StratumKey, ErrorMoments> mixedUnitsByFirstStratum = new TreeMap<>();
    private final NavigableMap<UnitSpan, OpenUnit> openUnits = new TreeMap<>();
    private double squaredNoMarginShedSum;

    StratumStatistics getStratum(StratumKey key) {
        return strata.computeIfAbsent(key, _ -> new StratumStatistics());
    }

    void addControl(UnitSpan span, StratumKey key, ControlError error) {
        getStratum(key).countControl();
        getOpenUnit(span).errors.merge(key, error, ControlError::addError);
    }

    void addNoMarginShed(UnitSpan span, double shedWh) {
        if (shedWh != 0) {
            getOpenUnit(span).noMarginWh += shedWh;
        }
    }

    /** Call it once all devices of the unit have been added. */
    void closeUnit(UnitSpan span) {
        OpenUnit unit = openUnits.remove(span);
        if (unit == null) {
            return;
        }
        squaredNoMarginShedSum += unit.noMarginWh * unit.noMarginWh;
        ControlError sum = null;
        for (Map.Entry<StratumKey, ControlError> part : unit.errors.entrySet()) {
            ControlError error = part.getValue().correctForUnitLeverage();
            getStratum(part.getKey()).getUnitParts().addUnit(error);
            sum = sum == null ? error : sum.addError(error);
        }
        if (sum != null) {
            StratumKey firstKey = unit.errors.firstKey();
            ErrorMoments moments =
                    unit.errors.size() == 1 ? getStratum(firstKey).getWholeUnits() : getMixedUnits(firstKey);
            moments.addUnit(sum);
        }
    }

    /** Adds the next page in ascending order, and closes the units that end at or before its {@code lastDeviceIndex}. */
    public void addPage(UnitStatistics page, int lastDeviceIndex) {
        page.strata.forEach((key, stratum) -> getStratum(key).addStatistics(stratum));
        page.mixedUnitsByFirstStratum.forEach(
                (key, moments) -> getMixedUnits(key).addMoments(moments));
        squaredNoMarginShedSum += page.squaredNoMarginShedSum;
        page.openUnits.forEach((span, part) -> {
            OpenUnit unit = getOpenUnit(span);
            unit.noMarginWh += part.noMarginWh;
            part.errors.forEach((key, error) -> unit.errors.merge(key, error, ControlError::addError));
        });
        closeUnitsThrough(lastDeviceIndex);
    }

    public void closeUnitsThrough(int lastDeviceIndex) {
        while (!openUnits.isEmpty() && openUnits.firstKey().last() <= lastDeviceIndex) {
            closeUnit(openUnits.firstKey());
        }
    }

    /** Returns the strata in ascending order. */
    public Map<StratumKey, StratumStatistics> getStrata() {
        return strata;
    }

    /** Returns disjoint sets of the control units that have devices in several strata. */
    public Collection<ErrorMoments> listMixedUnits() {
        return mixedUnitsByFirstStratum.values();
    }

    /** Returns the sum over the treated units of the square of their shed that has no two controls. */
    public double getSquaredNoMarginShedSum() {
        return squaredNoMarginShedSum;
    }

    private OpenUnit getOpenUnit(UnitSpan span) {
        return openUnits.computeIfAbsent(span, _ -> new OpenUnit());
    }

    private ErrorMoments getMixedUnits(StratumKey firstKey) {
        return mixedUnitsByFirstStratum.computeIfAbsent(firstKey, _ -> new ErrorMoments());
    }

    public UnitStatisticsMessage toProto() {
        UnitStatisticsMessage.Builder message =
                UnitStatisticsMessage.newBuilder().setSquaredNoMarginShedSum(squaredNoMarginShedSum);
        strata.forEach((key, stratum) ->
                message.addStrataBuilder().setKey(key.toProto()).setStatistics(stratum.toProto()));
        mixedUnitsByFirstStratum.forEach((key, moments) ->
                message.addMixedUnitsBuilder().setFirstStratum(key.toProto()).setMoments(moments.toProto()));
        openUnits.forEach((span, unit) -> {
            var open = message.addOpenUnitsBuilder()
                    .setFirstDeviceIndex(span.first())
                    .setLastDeviceIndex(span.last())
                    .setNoMarginWh(unit.noMarginWh);
            unit.errors.forEach((key, error) -> open.addErrorsBuilder()
                    .setKey(key.toProto())
                    .setControlErrorWh(error.controlErrorWh())
                    .setTreatedErrorWh(error.treatedErrorWh())
                    .setLeverage(error.leverage())
                    .setDeviceCount(error.deviceCount()));
        });
        return message.build();
    }

    public static UnitStatistics fromProto(UnitStatisticsMessage message) {
        var decoded = new UnitStatistics();
        decoded.squaredNoMarginShedSum = message.getSquaredNoMarginShedSum();
        message.getStrataList()
                .forEach(stratum -> decoded.strata.put(
                        StratumKey.fromProto(stratum.getKey()), StratumStatistics.fromProto(stratum.getStatistics())));
        message.getMixedUnitsList()
                .forEach(units -> decoded.mixedUnitsByFirstStratum.put(
                        StratumKey.fromProto(units.getFirstStratum()), ErrorMoments.fromProto(units.getMoments())));
        for (UnitStatisticsMessage.OpenUnit open : message.getOpenUnitsList()) {
            OpenUnit unit = decoded.getOpenUnit(new UnitSpan(open.getFirstDeviceIndex(), open.getLastDeviceIndex()));
            unit.noMarginWh = open.getNoMarginWh();
            open.getErrorsList()
                    .forEach(error -> unit.errors.put(
                            StratumKey.fromProto(error.getKey()),
                            new ControlError(
                                    error.getControlErrorWh(),
                                    error.getTreatedErrorWh(),
                                    error.getLeverage(),
                                    error.getDeviceCount())));
        }
        return decoded;
    }
}

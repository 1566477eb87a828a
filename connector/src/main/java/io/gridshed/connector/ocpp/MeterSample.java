package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * One {@code meterValue} of a charger.
 *
 * @param timeMillis on the charger's clock; 0 if invalid
 * @param energyWattHours the import register, or {@link #UNKNOWN}
 * @param powerWatts the imported power, or {@link #UNKNOWN}
 */
record MeterSample(long timeMillis, long energyWattHours, int powerWatts, List<String> contexts) {
    static final int UNKNOWN = -1;
    static final String ENERGY_MEASURAND = "Energy.Active.Import.Register";
    static final String POWER_MEASURAND = "Power.Active.Import";

    private static final long MAX_ENERGY_WATT_HOURS = 1L << 40;
    private static final int MAX_POWER_WATTS = 10_000_000;

    /** Parses the samples of either version. */
    static List<MeterSample> parseSamples(JsonNode meterValues) {
        return meterValues
                .valueStream()
                .map(value -> new MeterSample(
                        OcppJson.parseTime(value.path("timestamp")),
                        parseTotal(value.path("sampledValue"), ENERGY_MEASURAND, "Wh", MAX_ENERGY_WATT_HOURS),
                        (int) parseTotal(value.path("sampledValue"), POWER_MEASURAND, "W", MAX_POWER_WATTS),
                        value.findValuesAsText("context")))
                .toList();
    }

    /** Returns the outlet's value without a phase, or else the sum of its phases. */
    private static long parseTotal(JsonNode sampledValues, String measurand, String baseUnit, long maxValue) {
        var valuesByPhase = new TreeMap<String, Double>();
        for (JsonNode sampled : sampledValues) {
            // Some firmware repeats the register of the transaction's start in every sample.
            if (sampled.path("measurand").asText(ENERGY_MEASURAND).equals(measurand)
                    && !sampled.path("context").asText().equals("Transaction.Begin")
                    && !sampled.path("format").asText().equals("SignedData")
                    && !Set.of("EV", "Inlet").contains(sampled.path("location").asText())
                    && !sampled.path("phase").asText().equals("N")) {
                valuesByPhase.put(sampled.path("phase").asText("").replace("-N", ""), parseValue(sampled, baseUnit));
            }
        }
        double total = valuesByPhase.getOrDefault(
                "", valuesByPhase.values().stream().reduce(Double::sum).orElse(Double.NaN));
        return total >= 0 && total <= (double) maxValue ? Math.round(total) : UNKNOWN;
    }

    private static double parseValue(JsonNode sampled, String baseUnit) {
        JsonNode unitOfMeasure = sampled.has("unitOfMeasure") ? sampled.path("unitOfMeasure") : sampled;
        String unit = unitOfMeasure.path("unit").asText(baseUnit);
        double value = sampled.path("value").asDouble(Double.NaN)
                * Math.pow(10, unitOfMeasure.path("multiplier").asInt());
        if (unit.equalsIgnoreCase("k" + baseUnit)) {
            return 1000 * value;
        }
        return unit.equalsIgnoreCase(baseUnit) ? value : Double.NaN;
    }
}

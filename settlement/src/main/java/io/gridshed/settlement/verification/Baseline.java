package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * A device's baseline as exact fractions: at position {@code t} it is {@code (profile[t] * multipliers[t] + addends[t]) /
 * divisors[t]} watt-hours. It is undefined where the profile is missing or the divisor is not positive.
 */
record Baseline(long[] profile, long[] multipliers, long[] addends, long[] divisors, boolean isFloored) {
    /** Exceeds the relative rounding error of a sum of doubles over the longest window by several digits. */
    private static final double TIE_TOLERANCE = 1e-9;

    /**
     * The event's shares of baseline minus readings, over the positions that have both.
     *
     * @param roundedWh the exact value plus the dither, rounded half to even
     */
    record Difference(long roundedWh, double unroundedWh, int intervalCount) {
        static final Difference EMPTY = new Difference(0, 0, 0);
    }

    boolean isDefined(int position) {
        return profile[position] != MISSING && divisors[position] > 0;
    }

    double computeEnergy(int position) {
        double energy = ((double) profile[position] * multipliers[position] + addends[position]) / divisors[position];
        return isFloored && energy < 0 ? 0 : energy;
    }

    /** @param ditherWh is added only to the rounded figure */
    Difference subtractReadings(long[] readings, DeviceCredit credit, int start, int end, double ditherWh) {
        double baselineWh = 0;
        double magnitude = 1;
        double meteredWh = 0;
        int intervalCount = 0;
        for (int position = start; position < end; position++) {
            if (readings[position] != MISSING && isDefined(position) && credit.usesReading(position)) {
                double energy = computeEnergy(position);
                double share = credit.getShare(position);
                baselineWh += share * energy;
                meteredWh += share * (double) readings[position];
                magnitude += Math.abs(energy) + Math.abs((double) readings[position]);
                intervalCount++;
            }
        }
        double ditheredWh = baselineWh - meteredWh + ditherWh;
        boolean isNearTie = Math.abs(ditheredWh - Math.floor(ditheredWh) - 0.5) <= TIE_TOLERANCE * magnitude;
        long roundedWh = isNearTie ? roundExactly(readings, credit, start, end, ditherWh) : Math.round(ditheredWh);
        return new Difference(roundedWh, baselineWh - meteredWh, intervalCount);
    }

    private long roundExactly(long[] readings, DeviceCredit credit, int start, int end, double ditherWh) {
        BigInteger numerator = BigInteger.ZERO;
        BigInteger denominator = BigInteger.ONE;
        for (int position = start; position < end; position++) {
            if (readings[position] == MISSING || !isDefined(position)) {
                continue;
            }
            BigInteger term = BigInteger.valueOf(profile[position])
                    .multiply(BigInteger.valueOf(multipliers[position]))
                    .add(BigInteger.valueOf(addends[position]));
            BigInteger divisor = BigInteger.valueOf(divisors[position]);
            term = (isFloored ? term.max(BigInteger.ZERO) : term)
                    .subtract(divisor.multiply(BigInteger.valueOf(readings[position])));
            if (credit.getShare(position) < 1) {
                term = term.multiply(BigInteger.valueOf(credit.getOwnWeight(position)));
                divisor = divisor.multiply(BigInteger.valueOf(credit.getTotalWeight(position)));
            }
            if (!divisor.equals(denominator)) {
                term = term.multiply(denominator);
                numerator = numerator.multiply(divisor);
                denominator = denominator.multiply(divisor);
            }
            numerator = numerator.add(term);
        }
        return new BigDecimal(numerator)
                .add(new BigDecimal(ditherWh).multiply(new BigDecimal(denominator)))
                .divide(new BigDecimal(denominator), 0, RoundingMode.HALF_EVEN)
                .longValue();
    }
}

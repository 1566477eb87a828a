package io.gridshed.settlement.payments;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.ProgramPool;
import io.gridshed.proto.payments.Rate;
import io.gridshed.settlement.payments.HomeMeasurements.HomeLine;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Divides each program's verified Wh, and their price, among its homes in proportion to their positive measurements. A floor on
 * each measurement alone would pay for noise. Every eligible home of either arm also gets the credit per event.
 */
public final class EventEntitlements implements Entitlements {
    /** Wh times micro-USD per kWh is in units of 10^-7 cents. */
    private static final int PRODUCT_SCALE = 7;

    private final HomeMeasurements measurements;
    private final Map<String, Division> divisionsByProgram = new TreeMap<>();
    private final List<ProgramPool> pools = new ArrayList<>();
    private final Map<String, Integer> unmeasuredCounts = new TreeMap<>();
    private long estimatedHomeCount;

    /** The homes of one program, in order of bucket and identifier. */
    private static final class Division {
        private final LongArrayList weights = new LongArrayList();
        private final Map<Integer, Integer> firstIndexesByBucket = new HashMap<>();
        private long verifiedWh;
        private long[] creditedWh = {};
        private long[] energyCents = {};
    }

    public EventEntitlements(HomeMeasurements measurements) {
        this.measurements = measurements;
        for (int bucket : measurements.getBuckets()) {
            List<HomeLine> homes = measurements.listHomes(bucket);
            estimatedHomeCount += homes.stream()
                    .filter(HomeLine::isEstimated)
                    .map(home -> home.line().getHomeId())
                    .distinct()
                    .count();
            for (HomeLine measured : homes) {
                LedgerLine home = measured.line();
                if (measured.isUnmeasured()
                        && measurements.getRate(home.getProgram()).getMicroUsdPerKwh() > 0) {
                    unmeasuredCounts.merge(home.getProgram(), 1, Integer::sum);
                }
                Division division = divisionsByProgram.computeIfAbsent(home.getProgram(), _ -> new Division());
                division.firstIndexesByBucket.putIfAbsent(bucket, division.weights.size());
                division.weights.add(Math.max(0, home.getMeasuredWh()));
                division.verifiedWh += home.getMeasuredWh();
            }
        }
        divisionsByProgram.forEach(
                (program, division) -> pools.add(dividePool(measurements.getRate(program), division)));
    }

    public List<ProgramPool> getPools() {
        return pools;
    }

    /** Returns, by program, the number of treated homes that get no energy payment because no reading measures them. */
    public Map<String, Integer> getUnmeasuredCounts() {
        return unmeasuredCounts;
    }

    /** Returns the number of homes whose programs share a premises figure by device rows that lack readings. */
    public long getEstimatedHomeCount() {
        return estimatedHomeCount;
    }

    @Override
    public RoaringBitmap getBuckets() {
        return measurements.getBuckets();
    }

    @Override
    public List<LedgerLine> listLines(int bucket) {
        Multiset<String> listedPrograms = HashMultiset.create();
        List<LedgerLine> lines = new ArrayList<>();
        for (LedgerLine home : Lists.transform(measurements.listHomes(bucket), HomeLine::line)) {
            Division division = requireNonNull(divisionsByProgram.get(home.getProgram()));
            int index = requireNonNull(division.firstIndexesByBucket.get(bucket))
                    + listedPrograms.add(home.getProgram(), 1);
            lines.add(home.toBuilder()
                    .setCreditedWh(division.creditedWh[index])
                    .setEnergyCents(division.energyCents[index])
                    .setCreditCents(
                            home.getIsIneligible()
                                    ? 0
                                    : measurements.getRate(home.getProgram()).getEventCents())
                    .build());
        }
        return lines;
    }

    private static ProgramPool dividePool(Rate rate, Division division) {
        long payableWh = Math.max(0, division.verifiedWh);
        long cents = BigDecimal.valueOf(payableWh)
                .multiply(BigDecimal.valueOf(rate.getMicroUsdPerKwh(), PRODUCT_SCALE))
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
        long[] weights = division.weights.toLongArray();
        division.creditedWh = Apportionment.divideTotal(payableWh, weights);
        division.energyCents = Apportionment.divideTotal(cents, weights);
        return ProgramPool.newBuilder()
                .setProgram(rate.getProgram())
                .setVerifiedWh(division.verifiedWh)
                .setPositiveWh(Arrays.stream(weights).sum())
                .setEnergyCents(cents)
                .build();
    }
}

package io.gridshed.settlement.payments;

import static java.util.Objects.requireNonNull;

import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.LineList;
import io.gridshed.proto.payments.ProgramPool;
import io.gridshed.settlement.payments.HomeMeasurements.HomeLine;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Divides each program's verified Wh, and their price, among its homes in proportion to their positive measurements. A floor on
 * each measurement alone would pay for noise. Every eligible home of either arm also gets the credit per event. Thread-safe.
 */
public final class EventEntitlements implements Entitlements {
    /** Wh times micro-USD per kWh is in units of 10^-7 cents. */
    private static final int PRODUCT_SCALE = 7;

    private final HomeMeasurements measurements;

    /** The lines without their amounts. Ties are broken in this order: by bucket, and then by home. */
    private final BucketStore measuredLines;

    private final Map<String, ProgramSums> sumsByProgram = new TreeMap<>();
    private final Map<String, Division> divisionsByProgram = new HashMap<>();
    private final List<ProgramPool> pools = new ArrayList<>();
    private final Map<String, Integer> unmeasuredCounts = new TreeMap<>();
    private long estimatedHomeCount;

    private static final class ProgramSums {
        final Long2LongOpenHashMap countsByWeight = new Long2LongOpenHashMap();
        long verifiedWh;
        int unmeasuredCount;

        void addSums(ProgramSums other) {
            other.countsByWeight
                    .long2LongEntrySet()
                    .fastForEach(entry -> countsByWeight.addTo(entry.getLongKey(), entry.getLongValue()));
            verifiedWh += other.verifiedWh;
            unmeasuredCount += other.unmeasuredCount;
        }
    }

    private record BucketSums(Map<String, ProgramSums> sumsByProgram, long estimatedHomeCount) {}

    /** The numbers of one program's tied weights in the two apportionments. */
    private record TieCounts(long energyCount, long centCount) {
        static final TieCounts NONE = new TieCounts(0, 0);

        TieCounts addCounts(TieCounts other) {
            return new TieCounts(energyCount + other.energyCount, centCount + other.centCount);
        }
    }

    /** @param precedingTies by the buckets that have ties, the ties of all lower buckets */
    private record Division(Apportionment energy, Apportionment cents, Map<Integer, TieCounts> precedingTies) {}

    private record Dividers(LongUnaryOperator energy, LongUnaryOperator cents, long eventCents) {}

    public EventEntitlements(HomeMeasurements measurements) {
        this.measurements = measurements;
        PaymentWorkspace workspace = measurements.getWorkspace();
        measuredLines = new BucketStore(workspace);
        workspace
                .mapper()
                .mapInOrder(measurements.getBuckets().stream().boxed(), this::sumBucket)
                .forEachOrdered(bucket -> {
                    estimatedHomeCount += bucket.estimatedHomeCount;
                    bucket.sumsByProgram.forEach((program, sums) -> sumsByProgram
                            .computeIfAbsent(program, _ -> new ProgramSums())
                            .addSums(sums));
                });
        sumsByProgram.forEach(this::dividePool);
        Map<String, TieCounts> totalTies = new HashMap<>();
        workspace
                .mapper()
                .mapInOrder(getBuckets().stream().boxed(), bucket -> Map.entry(bucket, countTies(bucket)))
                .forEachOrdered(bucket -> bucket.getValue().forEach((program, ties) -> {
                    getDivision(program)
                            .precedingTies
                            .put(bucket.getKey(), totalTies.getOrDefault(program, TieCounts.NONE));
                    totalTies.merge(program, ties, TieCounts::addCounts);
                }));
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
        return measuredLines.getBuckets();
    }

    @Override
    public List<LedgerLine> listLines(int bucket) {
        Map<String, Dividers> dividersByProgram = new HashMap<>();
        List<LedgerLine> lines = new ArrayList<>();
        for (LedgerLine home : readLines(bucket)) {
            Dividers dividers =
                    dividersByProgram.computeIfAbsent(home.getProgram(), program -> createDividers(program, bucket));
            lines.add(home.toBuilder()
                    .setCreditedWh(dividers.energy.applyAsLong(getWeight(home)))
                    .setEnergyCents(dividers.cents.applyAsLong(getWeight(home)))
                    .setCreditCents(home.getIsIneligible() ? 0 : dividers.eventCents)
                    .build());
        }
        return lines;
    }

    private BucketSums sumBucket(int bucket) {
        Map<String, ProgramSums> bucketSums = new HashMap<>();
        Set<String> estimatedHomeIds = new HashSet<>();
        LineList.Builder lines = LineList.newBuilder();
        for (HomeLine measured : measurements.listHomes(bucket)) {
            LedgerLine home = measured.line();
            ProgramSums sums = bucketSums.computeIfAbsent(home.getProgram(), _ -> new ProgramSums());
            sums.countsByWeight.addTo(getWeight(home), 1);
            sums.verifiedWh += home.getMeasuredWh();
            sums.unmeasuredCount += measured.isUnmeasured() ? 1 : 0;
            if (measured.isEstimated()) {
                estimatedHomeIds.add(home.getHomeId());
            }
            lines.addLines(home);
        }
        measuredLines.appendBytes(
                new int[] {bucket}, new byte[][] {lines.build().toByteArray()});
        return new BucketSums(bucketSums, estimatedHomeIds.size());
    }

    private void dividePool(String program, ProgramSums sums) {
        long microUsdPerKwh = measurements.getRate(program).getMicroUsdPerKwh();
        if (sums.unmeasuredCount > 0 && microUsdPerKwh > 0) {
            unmeasuredCounts.put(program, sums.unmeasuredCount);
        }
        long payableWh = Math.max(0, sums.verifiedWh);
        long cents = BigDecimal.valueOf(payableWh)
                .multiply(BigDecimal.valueOf(microUsdPerKwh, PRODUCT_SCALE))
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
        divisionsByProgram.put(
                program,
                new Division(
                        new Apportionment(payableWh, sums.countsByWeight),
                        new Apportionment(cents, sums.countsByWeight),
                        new HashMap<>()));
        pools.add(ProgramPool.newBuilder()
                .setProgram(program)
                .setVerifiedWh(sums.verifiedWh)
                .setPositiveWh(Apportionment.sumWeights(sums.countsByWeight))
                .setEnergyCents(cents)
                .build());
    }

    private Map<String, TieCounts> countTies(int bucket) {
        Map<String, TieCounts> tiesByProgram = new HashMap<>();
        for (LedgerLine home : readLines(bucket)) {
            Division division = getDivision(home.getProgram());
            var ties = new TieCounts(
                    division.energy.isTied(getWeight(home)) ? 1 : 0, division.cents.isTied(getWeight(home)) ? 1 : 0);
            if (!ties.equals(TieCounts.NONE)) {
                tiesByProgram.merge(home.getProgram(), ties, TieCounts::addCounts);
            }
        }
        return tiesByProgram;
    }

    private Dividers createDividers(String program, int bucket) {
        Division division = getDivision(program);
        TieCounts preceding = division.precedingTies.getOrDefault(bucket, TieCounts.NONE);
        return new Dividers(
                division.energy.createDivider(preceding.energyCount),
                division.cents.createDivider(preceding.centCount),
                measurements.getRate(program).getEventCents());
    }

    private Division getDivision(String program) {
        return requireNonNull(divisionsByProgram.get(program));
    }

    private List<LedgerLine> readLines(int bucket) {
        return PaymentLedger.parseLines(measuredLines.readBucket(bucket));
    }

    private static long getWeight(LedgerLine home) {
        return Math.max(0, home.getMeasuredWh());
    }
}

package io.gridshed.settlement.payments;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.proto.payments.MeasuredRowList;
import io.gridshed.proto.payments.Participation;
import io.gridshed.proto.payments.Rate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Sums the result rows of one event by home and program. It keeps them serialized in its workspace, at about 30 bytes each. Thread-safe. */
public final class HomeMeasurements {
    private static final String DEVICE_PREFIX = "device:";

    /** The program of a device that has none. */
    private final String defaultProgram;

    private final Map<String, Rate> ratesByProgram;
    private final PaymentWorkspace workspace;
    private final BucketStore rowsByBucket;
    private final Map<Integer, Set<String>> unratedProgramsBySource = new ConcurrentHashMap<>();
    private final Set<Integer> discardedSources = ConcurrentHashMap.newKeySet();

    /**
     * @param isUnmeasured whether the home was treated, and the program's source has no reading for that
     * @param isEstimated whether programs share the home's premises figure by device rows that lack readings
     */
    record HomeLine(LedgerLine line, boolean isUnmeasured, boolean isEstimated) {}

    public HomeMeasurements(List<Rate> rates, String defaultProgram) {
        this(rates, defaultProgram, PaymentWorkspace.createInMemory());
    }

    public HomeMeasurements(List<Rate> rates, String defaultProgram, PaymentWorkspace workspace) {
        this.workspace = workspace;
        rowsByBucket = new BucketStore(workspace);
        this.defaultProgram = defaultProgram;
        ratesByProgram = Maps.uniqueIndex(rates, Rate::getProgram);
    }

    /** A device without a home counts as a home of its own. */
    public static String resolveHomeId(String homeId, String deviceId) {
        return homeId.isEmpty() ? DEVICE_PREFIX + deviceId : homeId;
    }

    /** Returns the device, if {@code homeId} has the form that {@link #resolveHomeId} gives one without a home. */
    public static Optional<String> findDeviceId(String homeId) {
        return homeId.startsWith(DEVICE_PREFIX)
                ? Optional.of(homeId.substring(DEVICE_PREFIX.length()))
                : Optional.empty();
    }

    /** Returns an attributor whose rows are added at once. */
    public RowAttributor createAttributor() {
        return new RowAttributor(this::addRow);
    }

    /** @param sourceNumber positive; see {@link #discardRows} */
    public void addRows(int sourceNumber, List<MeasuredRow> rows) {
        var buckets = new IntArrayList(rows.size());
        List<byte[]> contents = new ArrayList<>(rows.size());
        for (MeasuredRow row : rows) {
            String program = row.getProgram().isEmpty() && !row.getIsPremises() ? defaultProgram : row.getProgram();
            if (row.getIsPremises() || ratesByProgram.containsKey(program)) {
                buckets.add(PaymentLedger.computeBucket(row.getHomeId()));
                // Concatenated messages parse as one, with all elements of their repeated field.
                contents.add(MeasuredRowList.newBuilder()
                        .addRows(row.toBuilder().setProgram(program).setSourceNumber(sourceNumber))
                        .build()
                        .toByteArray());
            } else {
                unratedProgramsBySource
                        .computeIfAbsent(sourceNumber, _ -> ConcurrentHashMap.newKeySet())
                        .add(program);
            }
        }
        rowsByBucket.appendBytes(buckets.toIntArray(), contents.toArray(byte[][]::new));
    }

    /** Ignores all earlier and later rows of a source that could be read only in part. */
    public void discardRows(int sourceNumber) {
        discardedSources.add(sourceNumber);
    }

    /**
     * Keeps the {@code booked} figures of the homes whose rows cannot all be read: those without a row so far, and those that pass
     * {@code isInUnreadRegion}. Call it after the last row.
     */
    public void keepBookedHomes(Entitlements booked, Predicate<String> isInUnreadRegion) {
        for (int bucket : booked.getBuckets()) {
            Set<String> homeIds =
                    readRows(bucket).stream().map(MeasuredRow::getHomeId).collect(Collectors.toSet());
            booked.listLines(bucket).stream()
                    .filter(line -> !homeIds.contains(line.getHomeId()) || isInUnreadRegion.test(line.getHomeId()))
                    .forEach(line -> addRow(convertLine(line).setIsBooked(true)));
        }
    }

    /** Adds the {@code booked} figures of the homes that pass {@code homeIdFilter}. They are of intervals that no row has any more. */
    public void addLostFigures(Entitlements booked, Predicate<String> homeIdFilter) {
        for (int bucket : booked.getBuckets()) {
            booked.listLines(bucket).stream()
                    .filter(line -> homeIdFilter.test(line.getHomeId()))
                    .forEach(line -> addRow(convertLine(line).clearShedWh().setLostShedWh(line.getMeasuredWh())));
        }
    }

    private static MeasuredRow.Builder convertLine(LedgerLine line) {
        return MeasuredRow.newBuilder()
                .setHomeId(line.getHomeId())
                .setProgram(line.getProgram())
                .setIsTreated(line.getParticipation() == Participation.PARTICIPATION_TREATED)
                .setIsMeasured(line.getParticipation() == Participation.PARTICIPATION_TREATED)
                .setEarnsCredits(!line.getIsIneligible())
                .setIsIneligible(line.getIsIneligible())
                .setShedWh(line.getMeasuredWh());
    }

    /** Returns the programs that took part without a rate, and so are paid nothing. */
    public SortedSet<String> getUnratedPrograms() {
        return Maps.filterKeys(unratedProgramsBySource, source -> !discardedSources.contains(source)).values().stream()
                .flatMap(Set::stream)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    PaymentWorkspace getWorkspace() {
        return workspace;
    }

    Rate getRate(String program) {
        return requireNonNull(ratesByProgram.get(program));
    }

    RoaringBitmap getBuckets() {
        return rowsByBucket.getBuckets();
    }

    /** Returns one line for each home and program, in that order, with its participation and {@code measured_wh}. */
    List<HomeLine> listHomes(int bucket) {
        List<MeasuredRow> rows = readRows(bucket);
        rows.sort(Comparator.comparing(MeasuredRow::getHomeId));
        List<HomeLine> lines = new ArrayList<>();
        for (int start = 0, end = 1; start < rows.size(); end++) {
            if (end == rows.size()
                    || !rows.get(end).getHomeId().equals(rows.get(start).getHomeId())) {
                addHomeLines(rows.subList(start, end), lines);
                start = end;
            }
        }
        return lines;
    }

    private List<MeasuredRow> readRows(int bucket) {
        List<MeasuredRow> rows = new ArrayList<>(
                parseMessage(MeasuredRowList.parser(), rowsByBucket.readBucket(bucket), "The rows of a bucket")
                        .getRowsList());
        if (!discardedSources.isEmpty()) {
            rows.removeIf(row -> discardedSources.contains(row.getSourceNumber()));
        }
        return rows;
    }

    /** Most homes have one program, which is paid from device meters. Their line is the sum of their rows. */
    private void addHomeLines(List<MeasuredRow> rows, List<HomeLine> lines) {
        MeasuredRow sum = null;
        for (MeasuredRow row : rows) {
            if (row.getIsPremises()
                    || row.getIsBooked()
                    || getRate(row.getProgram()).getIsPremisesSource()
                    || (sum != null && !sum.getProgram().equals(row.getProgram()))) {
                lines.addAll(applySources(rows));
                return;
            }
            sum = sum == null ? row : mergeRows(sum, row);
        }
        lines.add(createLine(requireNonNull(sum), sum.getShedWh(), sum.getIsMeasured(), /* isEstimated= */ false));
    }

    /**
     * The revenue meter includes every device of the home. So the home's treated programs with that source share the premises figure,
     * less what its programs with the device source measure. The device rows serve instead if the meter is
     * shared between regions, or has no row because the device came from another home during the event.
     */
    private List<HomeLine> applySources(List<MeasuredRow> rows) {
        boolean isBooked = rows.stream().anyMatch(MeasuredRow::getIsBooked);
        Map<String, MeasuredRow> sumsByProgram = rows.stream()
                .filter(row -> !row.getIsPremises() && row.getIsBooked() == isBooked)
                .collect(Collectors.toMap(
                        MeasuredRow::getProgram, row -> row, HomeMeasurements::mergeRows, TreeMap::new));
        MeasuredRow premises = rows.stream()
                .filter(MeasuredRow::getIsPremises)
                .reduce(HomeMeasurements::mergeRows)
                .orElse(MeasuredRow.getDefaultInstance());
        boolean usesDeviceRows = isBooked
                || premises.getIsShared()
                || (!premises.getIsPremises() && rows.stream().anyMatch(MeasuredRow::getHasJoined));
        long remainingWh = subtractDeviceShed(
                premises,
                sumsByProgram.values().stream()
                        .filter(sum -> !getRate(sum.getProgram()).getIsPremisesSource())
                        .mapToLong(sum -> sum.getShedWh() - sumUnsettledShed(sum, premises))
                        .sum());
        // A premises row of manifest format 3 can name an untreated program of its home, so other rows take
        // precedence.
        boolean hasTreatedDeviceRow = rows.stream().anyMatch(MeasuredRow::getHasTreatedDeviceRow);
        List<MeasuredRow> sharingSums = sumsByProgram.values().stream()
                .filter(sum -> getRate(sum.getProgram()).getIsPremisesSource()
                        && (hasTreatedDeviceRow ? sum.getHasTreatedDeviceRow() : sum.getIsTreated()))
                .toList();
        Map<String, Long> premisesWhByProgram = dividePremisesShed(remainingWh, sharingSums);
        boolean isEstimated = remainingWh != 0
                && sharingSums.size() > 1
                && sharingSums.stream().anyMatch(MeasuredRow::getHasMissingReadings);
        return sumsByProgram.values().stream()
                .map(sum -> !usesDeviceRows && getRate(sum.getProgram()).getIsPremisesSource()
                        ? createLine(
                                sum,
                                premisesWhByProgram.getOrDefault(sum.getProgram(), 0L),
                                premises.getIsMeasured(),
                                isEstimated)
                        : createLine(sum, sum.getShedWh(), sum.getIsMeasured(), /* isEstimated= */ false))
                .toList();
    }

    /** Divides {@code shedWh} by the programs' positive scaled device shed, or equally if one is unmeasured or none has any. */
    private static Map<String, Long> dividePremisesShed(long shedWh, List<MeasuredRow> programSums) {
        if (programSums.isEmpty()) {
            return Map.of();
        }
        boolean usesDeviceShed = programSums.stream().allMatch(MeasuredRow::getIsMeasured)
                && programSums.stream().anyMatch(sum -> sum.getScaledShedWh() > 0);
        long[] sharesWh = Apportionment.divideTotal(
                Math.abs(shedWh),
                programSums.stream()
                        .mapToLong(sum -> usesDeviceShed ? Math.max(0, sum.getScaledShedWh()) : 1)
                        .toArray());
        Map<String, Long> shedByProgram = new HashMap<>();
        for (int index = 0; index < sharesWh.length; index++) {
            shedByProgram.put(programSums.get(index).getProgram(), Long.signum(shedWh) * sharesWh[index]);
        }
        return shedByProgram;
    }

    /** Returns the shed of {@code devices} in the intervals that {@code premises} omits. */
    private static long sumUnsettledShed(MeasuredRow devices, MeasuredRow premises) {
        Set<Long> unsettledSeconds = Set.copyOf(premises.getUnsettledStartSecondsList());
        return IntStream.range(0, devices.getMissedReleaseShedWhCount())
                .filter(index -> unsettledSeconds.contains(devices.getMissedReleaseStartSeconds(index)))
                .mapToLong(devices::getMissedReleaseShedWh)
                .sum();
    }

    /** The device meters may have measured intervals that the revenue meter lacks. Those must add no negative Wh. */
    private static long subtractDeviceShed(MeasuredRow premises, long deviceShedWh) {
        if (!premises.getIsMeasured()) {
            return 0;
        }
        long differenceWh = premises.getShedWh() - deviceShedWh;
        return premises.getHasMissingReadings()
                ? Math.max(differenceWh, Math.min(0, premises.getShedWh()))
                : differenceWh;
    }

    private static HomeLine createLine(MeasuredRow sum, long measuredWh, boolean isMeasured, boolean isEstimated) {
        return new HomeLine(
                LedgerLine.newBuilder()
                        .setHomeId(sum.getHomeId())
                        .setProgram(sum.getProgram())
                        .setParticipation(
                                sum.getIsTreated()
                                        ? Participation.PARTICIPATION_TREATED
                                        : Participation.PARTICIPATION_CONTROL)
                        .setMeasuredWh(measuredWh + sum.getLostShedWh())
                        .setIsIneligible(sum.getIsIneligible() && !sum.getEarnsCredits())
                        .build(),
                sum.getIsTreated() && !isMeasured && sum.getLostShedWh() == 0,
                isEstimated);
    }

    private void addRow(MeasuredRow.Builder row) {
        addRows(/* sourceNumber= */ 0, List.of(row.build()));
    }

    /** A merge sets each flag that either row has. */
    private static MeasuredRow mergeRows(MeasuredRow first, MeasuredRow second) {
        return first.toBuilder()
                .mergeFrom(second)
                .setShedWh(first.getShedWh() + second.getShedWh())
                .setScaledShedWh(first.getScaledShedWh() + second.getScaledShedWh())
                .setLostShedWh(first.getLostShedWh() + second.getLostShedWh())
                .build();
    }
}

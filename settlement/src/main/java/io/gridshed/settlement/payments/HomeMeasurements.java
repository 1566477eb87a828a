package io.gridshed.settlement.payments;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.proto.payments.MeasuredRowList;
import io.gridshed.proto.payments.Participation;
import io.gridshed.proto.payments.Rate;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.MissedRelease;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Sums the result rows of one event by home and program. It keeps them serialized, at about 30 bytes each. Not thread-safe. */
public final class HomeMeasurements {
    private static final String DEVICE_PREFIX = "device:";

    /** The program of a device that has none. */
    private final String defaultProgram;

    private final Map<String, Rate> ratesByProgram;
    private final SortedSet<String> unratedPrograms = new TreeSet<>();
    private final Map<Integer, ByteArrayOutputStream> rowsByBucket = new HashMap<>();

    /**
     * @param isUnmeasured whether the home was treated, and the program's source has no reading for that
     * @param isEstimated whether programs share the home's premises figure by device rows that lack readings
     */
    record HomeLine(LedgerLine line, boolean isUnmeasured, boolean isEstimated) {}

    public HomeMeasurements(List<Rate> rates, String defaultProgram) {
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

    /** @param isMeasured whether {@code row} has an interval with a reading and a baseline */
    public void addDeviceRow(ResultRow row, String program, boolean isMeasured) {
        addDeviceRow(row, program, isMeasured, LongUnaryOperator.identity());
    }

    /** @param scaleShed converts the row's shed to its weight among the home's programs; see {@link ShedScale} */
    public void addDeviceRow(ResultRow row, String program, boolean isMeasured, LongUnaryOperator scaleShed) {
        Participant device = row.participant();
        MeasuredRow common = MeasuredRow.newBuilder()
                .setIsMeasured(isMeasured)
                .setIsIneligible(!device.earnsCredits())
                .setHasMissingReadings(device.treated() && (!isMeasured || row.missingIntervalCount() > 0))
                .build();
        addParticipant(
                device,
                program,
                common.toBuilder()
                        .setShedWh(row.computeOwnShedWh())
                        .setScaledShedWh(scaleShed.applyAsLong(row.computeOwnShedWh()))
                        .setHasTreatedDeviceRow(device.treated())
                        .setEarnsCredits(device.earnsCredits()));
        for (OtherHome other : device.resolveOtherHomes()) {
            addOtherHome(
                    device,
                    other,
                    common.toBuilder()
                            .setShedWh(other.shedWh())
                            .setScaledShedWh(scaleShed.applyAsLong(other.shedWh()))
                            .setHasTreatedDeviceRow(other.treated())
                            .setEarnsCredits(device.earnsCredits() || !other.treated())
                            .setHasJoined(other.treated() && !other.homeId().equals(device.homeId())));
        }
    }

    /** As {@link #addDeviceRow}. The row also makes its homes take part, since it can be newer than the device rows. */
    public void addPremisesRow(ResultRow row, String program, boolean isMeasured) {
        addPremisesRow(row, program, isMeasured, /* hasCurrentDeviceRows= */ false);
    }

    /** @param hasCurrentDeviceRows whether the region's device rows cover every occurrence of {@code row}, and so decide the credits */
    public void addPremisesRow(ResultRow row, String program, boolean isMeasured, boolean hasCurrentDeviceRows) {
        MeasuredRow common =
                MeasuredRow.newBuilder().setEarnsCredits(!hasCurrentDeviceRows).build();
        Participant home = row.participant();
        addParticipant(
                home, program, common.toBuilder().setHasTreatedDeviceRow(home.treated() && home.otherHomes() != null));
        home.resolveOtherHomes()
                .forEach(
                        other -> addOtherHome(home, other, common.toBuilder().setHasTreatedDeviceRow(other.treated())));
        if (home.treated()) {
            addRow(MeasuredRow.newBuilder()
                    .setHomeId(resolveHomeId(home.homeId(), home.deviceId()))
                    .setIsPremises(true)
                    .setIsShared(home.hasSharedMeter())
                    .setIsMeasured(isMeasured)
                    .setHasMissingReadings(row.flags().contains(ResultFlag.MISSING_READINGS))
                    .setShedWh(row.shedWh()));
        }
    }

    /** Lets {@link #applySources} match the intervals of a home's rows. Call it for each added row of either source. */
    public void addMissedRelease(ResultRow row, String program, VerificationParameters parameters) {
        MissedRelease missed = row.missedRelease();
        Participant participant = row.participant();
        if (missed == null || !participant.treated()) {
            return;
        }
        MeasuredRow.Builder part =
                MeasuredRow.newBuilder().setHomeId(resolveHomeId(participant.homeId(), participant.deviceId()));
        if (parameters.resolveSource() == MeterSource.PREMISES) {
            missed.unsettledIntervals().stream()
                    .flatMapToInt(range -> IntStream.range(range.start(), range.end()))
                    .forEach(offset -> part.addUnsettledStartSeconds(
                            parameters.computeIntervalStart(offset).getEpochSecond()));
            addRow(part.setIsPremises(true));
        } else if (row.computeOwnShedWh() == row.shedWh()) {
            // Otherwise the device has changed its home or program, and these intervals can be the later one's.
            missed.intervalSheds()
                    .forEach(shed -> part.addMissedReleaseShedWh(shed.shedWh())
                            .addMissedReleaseStartSeconds(parameters
                                    .computeIntervalStart(shed.offset())
                                    .getEpochSecond()));
            addProgramRow(program, part);
        }
    }

    /** Moves the rows of {@code other}, which has the same rates, to this object. */
    public void addMeasurements(HomeMeasurements other) {
        unratedPrograms.addAll(other.unratedPrograms);
        other.rowsByBucket.forEach((bucket, rows) -> rowsByBucket.merge(bucket, rows, (own, added) -> {
            own.writeBytes(added.toByteArray());
            return own;
        }));
        other.rowsByBucket.clear();
    }

    /**
     * Keeps the {@code booked} figures of the homes whose rows cannot all be read: those without a row so far, and those that pass
     * {@code isInUnreadRegion}. Call it after the last row.
     */
    public void keepBookedHomes(Entitlements booked, Predicate<String> isInUnreadRegion) {
        for (int bucket : booked.getBuckets()) {
            Map<String, List<MeasuredRow>> rowsByHomeId = readRows(bucket);
            booked.listLines(bucket).stream()
                    .filter(line ->
                            !rowsByHomeId.containsKey(line.getHomeId()) || isInUnreadRegion.test(line.getHomeId()))
                    .forEach(line ->
                            addProgramRow(line.getProgram(), convertLine(line).setIsBooked(true)));
        }
    }

    /** Adds the {@code booked} figures of the homes that pass {@code homeIdFilter}. They are of intervals that no row has any more. */
    public void addLostFigures(Entitlements booked, Predicate<String> homeIdFilter) {
        for (int bucket : booked.getBuckets()) {
            booked.listLines(bucket).stream()
                    .filter(line -> homeIdFilter.test(line.getHomeId()))
                    .forEach(line -> addProgramRow(
                            line.getProgram(), convertLine(line).clearShedWh().setLostShedWh(line.getMeasuredWh())));
        }
    }

    private static MeasuredRow.Builder convertLine(LedgerLine line) {
        return MeasuredRow.newBuilder()
                .setHomeId(line.getHomeId())
                .setIsTreated(line.getParticipation() == Participation.PARTICIPATION_TREATED)
                .setIsMeasured(true)
                .setEarnsCredits(!line.getIsIneligible())
                .setIsIneligible(line.getIsIneligible())
                .setShedWh(line.getMeasuredWh());
    }

    /** Returns the programs that took part without a rate, and so are paid nothing. */
    public SortedSet<String> getUnratedPrograms() {
        return unratedPrograms;
    }

    Rate getRate(String program) {
        return requireNonNull(ratesByProgram.get(program));
    }

    RoaringBitmap getBuckets() {
        return RoaringBitmap.bitmapOfUnordered(Ints.toArray(rowsByBucket.keySet()));
    }

    /** Returns one line for each home and program, in that order, with its participation and {@code measured_wh}. */
    List<HomeLine> listHomes(int bucket) {
        return readRows(bucket).values().stream()
                .flatMap(rows -> applySources(rows).stream())
                .toList();
    }

    private Map<String, List<MeasuredRow>> readRows(int bucket) {
        ByteArrayOutputStream rows = rowsByBucket.get(bucket);
        return rows == null
                ? Map.of()
                : parseMessage(MeasuredRowList.parser(), rows.toByteArray(), "The rows of a bucket")
                        .getRowsList()
                        .stream()
                        .collect(Collectors.groupingBy(MeasuredRow::getHomeId, TreeMap::new, Collectors.toList()));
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

    private void addParticipant(Participant participant, String program, MeasuredRow.Builder row) {
        addProgramRow(
                program,
                row.setHomeId(resolveHomeId(participant.homeId(), participant.deviceId()))
                        .setIsTreated(participant.treated()));
    }

    private void addOtherHome(Participant participant, OtherHome other, MeasuredRow.Builder row) {
        addProgramRow(
                other.program(),
                row.setHomeId(resolveHomeId(other.homeId(), participant.deviceId()))
                        .setIsTreated(other.treated()));
    }

    private void addProgramRow(String program, MeasuredRow.Builder row) {
        row.setProgram(program.isEmpty() ? defaultProgram : program)
                .setIsMeasured(row.getIsMeasured() && row.getIsTreated());
        if (ratesByProgram.containsKey(row.getProgram())) {
            addRow(row);
        } else {
            unratedPrograms.add(row.getProgram());
        }
    }

    /** Concatenated messages parse as one, with all elements of their repeated field. */
    private void addRow(MeasuredRow.Builder row) {
        rowsByBucket
                .computeIfAbsent(PaymentLedger.computeBucket(row.getHomeId()), _ -> new ByteArrayOutputStream())
                .writeBytes(MeasuredRowList.newBuilder().addRows(row).build().toByteArray());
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

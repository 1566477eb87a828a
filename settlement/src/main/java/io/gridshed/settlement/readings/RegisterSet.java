package io.gridshed.settlement.readings;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.proto.readings.EncodedRegisters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * A meter's registers, and the periods between two of them whose readings are stored, which are called complete. A
 * complete period keeps only the registers at its ends, the interpolated ones, and their neighbors. Immutable.
 *
 * <p>A late register is the meter's value for a boundary that was interpolated. Consecutive interpolated registers are replaced together,
 * once each has a late one, so that the readings always add up to the meter's difference. Their period is then incomplete again.
 *
 * <p>An unverified sample may be of another meter. It gives no reading, and is kept until a complete period has it or it is the oldest of too many.
 */
public final class RegisterSet {
    /** A merge drops the oldest registers beyond this count. Each gap in the readings has two. */
    public static final int MAX_REGISTER_COUNT = 256;

    public static final int MAX_UNVERIFIED_COUNT = 1024;

    public static final RegisterSet EMPTY = fromRegisters(List.of());

    private static final int INTERPOLATED_FLAG = 1;
    private static final int COMPLETE_FLAG = 2;
    private static final int LATE_FLAG = 4;

    private final List<MeterRegister> registers;
    private final RangeSet<Long> completePeriods;
    private final Map<Long, Long> lateWattHoursByBoundary = new TreeMap<>();
    private final NavigableMap<Long, Long> unverifiedWattHoursByTime = new TreeMap<>();

    /** Of the {@code candidates} for one boundary, the first is the register, and the first that is not interpolated the late one. */
    private RegisterSet(List<MeterRegister> candidates, RangeSet<Long> completePeriods) {
        this.completePeriods = completePeriods;
        var byBoundary = new TreeMap<Long, MeterRegister>();
        for (MeterRegister candidate : candidates) {
            MeterRegister first = byBoundary.putIfAbsent(candidate.boundaryMillis(), candidate);
            if (first != null && first.isInterpolated() && !candidate.isInterpolated()) {
                lateWattHoursByBoundary.putIfAbsent(candidate.boundaryMillis(), candidate.energyWattHours());
            }
        }
        replaceInterpolatedRuns(byBoundary);
        byBoundary
                .keySet()
                .removeAll(byBoundary.keySet().stream()
                        .filter(millis -> isInterior(millis) && !isNextToEstimate(byBoundary, millis))
                        .collect(toSet()));
        while (byBoundary.size() > MAX_REGISTER_COUNT) {
            lateWattHoursByBoundary.remove(byBoundary.pollFirstEntry().getKey());
            completePeriods.remove(Range.lessThan(byBoundary.firstKey()));
        }
        registers = List.copyOf(byBoundary.values());
    }

    public static RegisterSet fromRegisters(List<MeterRegister> registers) {
        return new RegisterSet(registers, TreeRangeSet.create());
    }

    /** @param registers the ones from which the period's readings were derived, in ascending order */
    public static RegisterSet fromCompletePeriod(List<MeterRegister> registers) {
        return new RegisterSet(
                registers,
                TreeRangeSet.create(List.of(Range.closedOpen(
                        registers.getFirst().boundaryMillis(),
                        registers.getLast().boundaryMillis()))));
    }

    /** @throws IllegalArgumentException if {@code bytes} is not an {@code EncodedRegisters} with ascending boundaries */
    public static RegisterSet parseBytes(ByteString bytes) {
        EncodedRegisters encoded;
        try {
            encoded = EncodedRegisters.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("bytes is not an EncodedRegisters message", e);
        }
        int count = encoded.getFlagsCount();
        checkArgument(
                encoded.getBoundaryDeltaMillisCount() == count
                        && encoded.getEnergyDeltaWattHoursCount() == count
                        && encoded.getLateWattHoursCount()
                                == encoded.getFlagsList().stream()
                                        .filter(flags -> (flags & LATE_FLAG) != 0)
                                        .count(),
                "A column of EncodedRegisters does not match its count=%s flags",
                count);
        List<MeterRegister> registers = new ArrayList<>();
        RangeSet<Long> completePeriods = TreeRangeSet.create();
        Iterator<Long> lateWattHours = encoded.getLateWattHoursList().iterator();
        long previousMillis = 0;
        long wattHours = 0;
        for (int index = 0; index < count; index++) {
            long boundaryMillis = previousMillis + encoded.getBoundaryDeltaMillis(index);
            checkArgument(boundaryMillis > previousMillis, "boundaryMillis=%s does not ascend", boundaryMillis);
            wattHours += encoded.getEnergyDeltaWattHours(index);
            registers.add(
                    new MeterRegister(boundaryMillis, wattHours, (encoded.getFlags(index) & INTERPOLATED_FLAG) != 0));
            if ((encoded.getFlags(index) & LATE_FLAG) != 0) {
                registers.add(new MeterRegister(boundaryMillis, lateWattHours.next(), /* isInterpolated= */ false));
            }
            if (index > 0 && (encoded.getFlags(index) & COMPLETE_FLAG) != 0) {
                completePeriods.add(Range.closedOpen(previousMillis, boundaryMillis));
            }
            previousMillis = boundaryMillis;
        }
        var parsed = new RegisterSet(registers, completePeriods);
        parsed.addUnverifiedSamples(parseUnverifiedSamples(encoded));
        return parsed;
    }

    private static Map<Long, Long> parseUnverifiedSamples(EncodedRegisters encoded) {
        checkArgument(
                encoded.getUnverifiedDeltaMillisCount() == encoded.getUnverifiedDeltaWattHoursCount(),
                "The columns of the unverified samples differ in length");
        Map<Long, Long> samples = new TreeMap<>();
        long timeMillis = 0;
        long wattHours = 0;
        for (int index = 0; index < encoded.getUnverifiedDeltaMillisCount(); index++) {
            timeMillis += encoded.getUnverifiedDeltaMillis(index);
            wattHours += encoded.getUnverifiedDeltaWattHours(index);
            samples.put(timeMillis, wattHours);
        }
        return samples;
    }

    public static RegisterSet fromUnverifiedSamples(Map<Long, Long> wattHoursByTime) {
        RegisterSet samples = fromRegisters(List.of());
        samples.addUnverifiedSamples(wattHoursByTime);
        return samples;
    }

    public ByteString toBytes() {
        var encoded = EncodedRegisters.newBuilder().addAllLateWattHours(lateWattHoursByBoundary.values());
        var previous = new MeterRegister(0, 0, /* isInterpolated= */ false);
        for (MeterRegister register : registers) {
            encoded.addBoundaryDeltaMillis(register.boundaryMillis() - previous.boundaryMillis())
                    .addEnergyDeltaWattHours(register.energyWattHours() - previous.energyWattHours())
                    .addFlags((register.isInterpolated() ? INTERPOLATED_FLAG : 0)
                            | (isCompleteAt(register.boundaryMillis() - 1) ? COMPLETE_FLAG : 0)
                            | (lateWattHoursByBoundary.containsKey(register.boundaryMillis()) ? LATE_FLAG : 0));
            previous = register;
        }
        Map.Entry<Long, Long> previousSample = Map.entry(0L, 0L);
        for (Map.Entry<Long, Long> sample : unverifiedWattHoursByTime.entrySet()) {
            encoded.addUnverifiedDeltaMillis(sample.getKey() - previousSample.getKey())
                    .addUnverifiedDeltaWattHours(sample.getValue() - previousSample.getValue());
            previousSample = sample;
        }
        return encoded.build().toByteString();
    }

    /**
     * Returns the union, in which this set's register of a boundary comes first. It ignores the periods of {@code additions} if their readings
     * were derived from an estimate that has been replaced since.
     */
    public RegisterSet mergeWith(RegisterSet additions) {
        List<MeterRegister> union = new ArrayList<>(registers);
        lateWattHoursByBoundary.forEach(
                (millis, wattHours) -> union.add(new MeterRegister(millis, wattHours, /* isInterpolated= */ false)));
        Set<Long> estimatedMillis = registers.stream()
                .filter(MeterRegister::isInterpolated)
                .map(MeterRegister::boundaryMillis)
                .collect(toSet());
        List<MeterRegister> current = additions.registers.stream()
                .filter(register -> !register.isInterpolated()
                        || estimatedMillis.contains(register.boundaryMillis())
                        || !coversBoundary(register.boundaryMillis()))
                .toList();
        union.addAll(current);
        RangeSet<Long> periods = TreeRangeSet.create(completePeriods);
        if (current.size() == additions.registers.size()) {
            periods.addAll(additions.completePeriods);
        }
        var merged = new RegisterSet(union, periods);
        merged.addUnverifiedSamples(unverifiedWattHoursByTime);
        merged.addUnverifiedSamples(additions.unverifiedWattHoursByTime);
        return merged;
    }

    /** Merges as readings entries of version 4 do: a boundary keeps its first register, and a complete period only those at its ends. */
    public RegisterSet mergeAsVersion4(RegisterSet additions) {
        RangeSet<Long> periods = TreeRangeSet.create(completePeriods);
        periods.addAll(additions.completePeriods);
        var byBoundary = new TreeMap<Long, MeterRegister>();
        Iterables.concat(registers, additions.registers)
                .forEach(register -> byBoundary.putIfAbsent(register.boundaryMillis(), register));
        byBoundary.keySet().removeIf(millis -> periods.contains(millis - 1) && periods.contains(millis));
        return new RegisterSet(List.copyOf(byBoundary.values()), periods);
    }

    /** Returns the registers in ascending order of their boundaries. */
    public List<MeterRegister> listRegisters() {
        return registers;
    }

    /** Returns the values of the unverified samples, in ascending order of their times. */
    public Map<Long, Long> getUnverifiedSamples() {
        return Collections.unmodifiableMap(unverifiedWattHoursByTime);
    }

    /** A complete period includes its start, and excludes its end. */
    public boolean isCompleteAt(long timeMillis) {
        return completePeriods.contains(timeMillis);
    }

    /** Returns whether the intervals before and after {@code boundaryMillis} are complete. */
    public boolean isInterior(long boundaryMillis) {
        return isCompleteAt(boundaryMillis - 1) && isCompleteAt(boundaryMillis);
    }

    /** Returns whether a merge would ignore an interpolated register for {@code boundaryMillis}. */
    public boolean coversBoundary(long boundaryMillis) {
        return isCompleteAt(boundaryMillis)
                || registers.stream().anyMatch(register -> register.boundaryMillis() == boundaryMillis);
    }

    /** Call it only on a new set. */
    private void addUnverifiedSamples(Map<Long, Long> wattHoursByTime) {
        wattHoursByTime.forEach(unverifiedWattHoursByTime::putIfAbsent);
        unverifiedWattHoursByTime.keySet().removeIf(this::isCompleteAt);
        while (unverifiedWattHoursByTime.size() > MAX_UNVERIFIED_COUNT) {
            unverifiedWattHoursByTime.pollFirstEntry();
        }
    }

    private void replaceInterpolatedRuns(NavigableMap<Long, MeterRegister> byBoundary) {
        List<Long> run = new ArrayList<>();
        for (MeterRegister register : List.copyOf(byBoundary.values())) {
            if (register.isInterpolated()) {
                run.add(register.boundaryMillis());
            } else {
                replaceRun(byBoundary, run);
                run.clear();
            }
        }
        replaceRun(byBoundary, run);
    }

    private void replaceRun(NavigableMap<Long, MeterRegister> byBoundary, List<Long> run) {
        if (run.isEmpty() || !lateWattHoursByBoundary.keySet().containsAll(run)) {
            return;
        }
        for (long millis : run) {
            long wattHours = requireNonNull(lateWattHoursByBoundary.remove(millis));
            byBoundary.put(millis, new MeterRegister(millis, wattHours, /* isInterpolated= */ false));
        }
        completePeriods.remove(Range.closedOpen(
                requireNonNullElse(byBoundary.lowerKey(run.getFirst()), run.getFirst()),
                requireNonNullElse(byBoundary.higherKey(run.getLast()), run.getLast())));
    }

    /** Both neighbors must exist. */
    private static boolean isNextToEstimate(NavigableMap<Long, MeterRegister> byBoundary, long boundaryMillis) {
        return byBoundary
                .subMap(byBoundary.lowerKey(boundaryMillis), true, byBoundary.higherKey(boundaryMillis), true)
                .values()
                .stream()
                .anyMatch(MeterRegister::isInterpolated);
    }
}

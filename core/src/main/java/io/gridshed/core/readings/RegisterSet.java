package io.gridshed.core.readings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.core.readings.proto.EncodedRegisters;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * A meter's registers, and the periods between two of them whose readings are stored, which are called complete. A
 * complete period keeps only the registers at its ends. Immutable.
 */
public final class RegisterSet {
    /** A merge drops the oldest registers beyond this count. Each gap in the readings has two. */
    public static final int MAX_REGISTER_COUNT = 256;

    public static final RegisterSet EMPTY = fromRegisters(List.of());

    private static final int INTERPOLATED_FLAG = 1;
    private static final int COMPLETE_FLAG = 2;

    private final List<MeterRegister> registers;
    private final RangeSet<Long> completePeriods;

    private RegisterSet(List<MeterRegister> registers, RangeSet<Long> completePeriods) {
        var byBoundary = new TreeMap<Long, MeterRegister>();
        registers.forEach(register -> byBoundary.putIfAbsent(register.boundaryMillis(), register));
        byBoundary
                .keySet()
                .removeIf(millis -> completePeriods.contains(millis - 1) && completePeriods.contains(millis));
        while (byBoundary.size() > MAX_REGISTER_COUNT) {
            byBoundary.pollFirstEntry();
            completePeriods.remove(Range.lessThan(byBoundary.firstKey()));
        }
        this.registers = List.copyOf(byBoundary.values());
        this.completePeriods = completePeriods;
    }

    public static RegisterSet fromRegisters(List<MeterRegister> registers) {
        return new RegisterSet(registers, TreeRangeSet.create());
    }

    public static RegisterSet fromCompletePeriod(MeterRegister start, MeterRegister end) {
        return new RegisterSet(
                List.of(start, end),
                TreeRangeSet.create(List.of(Range.closedOpen(start.boundaryMillis(), end.boundaryMillis()))));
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
                encoded.getBoundaryDeltaMillisCount() == count && encoded.getEnergyDeltaWattHoursCount() == count,
                "A column of EncodedRegisters does not have count=%s values",
                count);
        List<MeterRegister> registers = new ArrayList<>();
        RangeSet<Long> completePeriods = TreeRangeSet.create();
        long previousMillis = 0;
        long wattHours = 0;
        for (int index = 0; index < count; index++) {
            long boundaryMillis = previousMillis + encoded.getBoundaryDeltaMillis(index);
            checkArgument(boundaryMillis > previousMillis, "boundaryMillis=%s does not ascend", boundaryMillis);
            wattHours += encoded.getEnergyDeltaWattHours(index);
            registers.add(
                    new MeterRegister(boundaryMillis, wattHours, (encoded.getFlags(index) & INTERPOLATED_FLAG) != 0));
            if (index > 0 && (encoded.getFlags(index) & COMPLETE_FLAG) != 0) {
                completePeriods.add(Range.closedOpen(previousMillis, boundaryMillis));
            }
            previousMillis = boundaryMillis;
        }
        return new RegisterSet(registers, completePeriods);
    }

    public ByteString toBytes() {
        var encoded = EncodedRegisters.newBuilder();
        var previous = new MeterRegister(0, 0, /* isInterpolated= */ false);
        for (MeterRegister register : registers) {
            encoded.addBoundaryDeltaMillis(register.boundaryMillis() - previous.boundaryMillis())
                    .addEnergyDeltaWattHours(register.energyWattHours() - previous.energyWattHours())
                    .addFlags((register.isInterpolated() ? INTERPOLATED_FLAG : 0)
                            | (isCompleteAt(register.boundaryMillis() - 1) ? COMPLETE_FLAG : 0));
            previous = register;
        }
        return encoded.build().toByteString();
    }

    /** Returns the union. Of two registers with the same boundary, it has the one of this set. */
    public RegisterSet mergeWith(RegisterSet additions) {
        List<MeterRegister> union = new ArrayList<>(registers);
        union.addAll(additions.registers);
        RangeSet<Long> periods = TreeRangeSet.create(completePeriods);
        periods.addAll(additions.completePeriods);
        return new RegisterSet(union, periods);
    }

    /** Returns the registers in ascending order of their boundaries. */
    public List<MeterRegister> listRegisters() {
        return registers;
    }

    /** A complete period includes its start, and excludes its end. */
    public boolean isCompleteAt(long timeMillis) {
        return completePeriods.contains(timeMillis);
    }

    /** Returns whether a merge would ignore another register for {@code boundaryMillis}. */
    public boolean coversBoundary(long boundaryMillis) {
        return isCompleteAt(boundaryMillis)
                || registers.stream().anyMatch(register -> register.boundaryMillis() == boundaryMillis);
    }
}

package io.gridshed.settlement.premises;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a correction to a copy of a register, to find the readings that must not be stored: those that would be in no row, or in one
 * with a value that net energy has superseded.
 */
public final class CorrectionTrial {
    private final RegisterValues stored;
    private final BitSet valueOffsets = new BitSet();
    private final BitSet storedRowOffsets;
    private final BitSet emptyImportOffsets = new BitSet();
    private final Map<Channel, NavigableMap<Long, String>> causesByChannel = new EnumMap<>(Channel.class);

    /** One interval of a reading or withdrawal. */
    public record Value(Channel channel, long interval, int wattHours, int status) {}

    /** @param stored is not changed */
    public CorrectionTrial(RegisterValues stored, List<Value> values) {
        this.stored = stored;
        values.stream()
                .filter(value -> value.channel == Channel.IMPORT && isEmptyCell(value.status))
                .forEach(value -> emptyImportOffsets.set(getOffset(value)));
        values.forEach(value -> valueOffsets.set(getOffset(value)));
        storedRowOffsets = stored.findRowOffsets(valueOffsets);
        // A reading can depend on one that the previous iteration rejected.
        List<Value> accepted = values;
        int previousCount;
        do {
            previousCount = accepted.size();
            recordRejections(accepted);
            accepted = accepted.stream().filter(value -> !isRejected(value)).toList();
        } while (accepted.size() < previousCount);
    }

    /** Returns whether a value with {@code status} is an empty cell, which a correction does not store. */
    public static boolean isEmptyCell(int status) {
        return !ValueStatus.hasEnergy(status) && !ValueStatus.isWithdrawal(status);
    }

    /** Returns why the reading that contains {@code value} must not be stored, or null if it can be. */
    public @Nullable String findRejection(Value value) {
        if (!ValueStatus.hasEnergy(value.status)) {
            return null;
        }
        long startInterval = ValueStatus.getStartInterval(value.status, value.interval);
        Map.Entry<Long, String> cause = getCauses(value.channel).ceilingEntry(startInterval);
        return cause != null && cause.getKey() < startInterval + ValueStatus.getIntervalCount(value.status)
                ? cause.getValue()
                : null;
    }

    private int getOffset(Value value) {
        return stored.getOffset(value.interval);
    }

    private boolean isRejected(Value value) {
        return findRejection(value) != null;
    }

    private void recordRejections(List<Value> values) {
        var corrected = new RegisterValues(
                stored.imported().copyValues(),
                stored.exported().copyValues(),
                stored.net().copyValues());
        for (Value value : values) {
            if (!isEmptyCell(value.status)) {
                long rank = SeriesValues.computeRank(
                        value.status, 0, /* isCorrection= */ true, SeriesValues.PENDING_COMMIT_INDEX);
                corrected
                        .getSeries(value.channel)
                        .addValue(
                                value.interval, value.wattHours, value.status, rank, SeriesValues.PENDING_COMMIT_INDEX);
            }
        }
        BitSet rowOffsets = corrected.findRowOffsets(valueOffsets);
        for (Value value : values) {
            String cause = value.channel != Channel.NET && ValueStatus.hasEnergy(value.status)
                    ? findCause(corrected, rowOffsets, value.channel, getOffset(value))
                    : null;
            if (cause != null) {
                getCauses(value.channel).put(value.interval, cause);
            }
        }
    }

    private @Nullable String findCause(RegisterValues corrected, BitSet rowOffsets, Channel channel, int offset) {
        SeriesValues other = corrected.getSeries(RegisterValues.getOtherDirection(channel));
        boolean wasInRow = storedRowOffsets.get(offset) && !stored.isNetCounted(offset);
        if (!wasInRow && other.commitIndexes[offset] != SeriesValues.PENDING_COMMIT_INDEX) {
            boolean isSuperseded = stored.net().outranksSeries(other, offset);
            if (channel == Channel.IMPORT && isSuperseded && other.wattHours[offset] != 0) {
                return "has net energy that superseded an export. Send its export too";
            }
            if (channel == Channel.EXPORT && isSuperseded) {
                return "has net energy, which an export alone cannot correct. Send its import too";
            }
            if (channel == Channel.EXPORT && emptyImportOffsets.get(offset) && other.statuses[offset] == 0) {
                return "has no import, and an empty one is not 0. Send its import too";
            }
        }
        return corrected.isEnergyHidden(channel, offset, rowOffsets)
                ? "would be missing, because its other direction is missing or has a row of another length. Send both directions"
                : null;
    }

    private NavigableMap<Long, String> getCauses(Channel channel) {
        return causesByChannel.computeIfAbsent(channel, _ -> new TreeMap<>());
    }
}

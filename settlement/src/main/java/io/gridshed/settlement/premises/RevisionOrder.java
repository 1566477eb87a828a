package io.gridshed.settlement.premises;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/**
 * How an imported value of one interval relates to the stored revisions. A rank has one revision, and compares it as a number. That is
 * wrong for a sum of several revisions, and between a number and a time stamp.
 */
public enum RevisionOrder {
    /** The ranks decide rightly. */
    BY_RANK,
    /** The value changes no energy, but has a newer revision of a part. It must be stored for later comparisons. */
    EQUAL_WITH_NEWER_PART,
    /** The value has the rank of the stored one, but an older part and no newer one. */
    SUPERSEDED,
    /** Its rank would drop a newer part, or restore an older one. */
    CONFLICTING_PARTS,
    /** It is a sum, and does not outrank a value whose parts may be older than its revision. */
    UNKNOWN_PARTS,
    /** Another value outranks it, but only one of the two revisions is a time stamp. */
    DIFFERENT_KINDS;

    /** The epoch seconds of 2001 and of 2100. */
    private static final long MIN_TIME_STAMP = 1_000_000_000L;

    private static final long MAX_TIME_STAMP = 4_102_444_800L;

    /** @param parts those of a value that {@link ValueStatus#markMixedRevisions} has marked, and otherwise none */
    public record Value(long interval, int wattHours, int status, long revision, List<PartRevision> parts) {}

    /** Returns whether one revision is a time stamp, and the other a number. 0 precedes both kinds. */
    public static boolean differInKind(long first, long second) {
        return first > 0 && second > 0 && isTimeStamp(first) != isTimeStamp(second);
    }

    /** Compares {@code value} with its own channel, and with those that compete with it. Call it before the value is added. */
    public static RevisionOrder compareValue(RegisterValues register, Channel channel, Value value, int gridSeconds) {
        SeriesValues own = register.getSeries(channel);
        int offset = (int) (value.interval - own.firstInterval);
        List<SeriesValues> competitors = channel == Channel.NET
                ? List.of(own, register.imported(), register.exported())
                : List.of(own, register.net());
        long storedRank = 0;
        boolean hasParts = !value.parts.isEmpty();
        for (SeriesValues series : competitors) {
            storedRank = Math.max(storedRank, series.ranks[offset]);
            hasParts |= series.hasPartRevisions(offset);
        }
        long rank = SeriesValues.computeRank(value.status, value.revision, /* isCorrection= */ false, 0);
        boolean hasEnergy = ValueStatus.hasEnergy(value.status);
        if (SeriesValues.isCorrection(storedRank) || !(hasEnergy || ValueStatus.isWithdrawal(value.status))) {
            return BY_RANK;
        }
        boolean isEqual = own.ranks[offset] == storedRank && hasSameEnergy(own, offset, value);
        if (rank < storedRank && !isEqual && differInKind(value.revision, SeriesValues.getRevision(storedRank))) {
            return DIFFERENT_KINDS;
        }
        if (mayReviseUnknownPart(own, competitors, offset, value, rank)) {
            return UNKNOWN_PARTS;
        }
        if (!hasParts || storedRank == 0) {
            return BY_RANK;
        }
        List<PartRevision> stored = new ArrayList<>();
        competitors.forEach(series -> stored.addAll(series.listRevisions(offset)));
        List<PartRevision> added =
                value.parts.isEmpty() ? List.of(new PartRevision(0, gridSeconds, value.revision)) : value.parts;
        boolean hasNewerPart = hasPartInOrder(added, stored, 1);
        // One missing part makes a sum missing, whatever the others are.
        if (hasEnergy && hasPartInOrder(added, stored, -1)) {
            if (hasNewerPart || rank > storedRank) {
                return CONFLICTING_PARTS;
            }
            return rank == storedRank ? SUPERSEDED : BY_RANK;
        }
        if (!hasNewerPart || rank > storedRank) {
            return BY_RANK;
        }
        return isEqual ? EQUAL_WITH_NEWER_PART : CONFLICTING_PARTS;
    }

    private static boolean mayReviseUnknownPart(
            SeriesValues own, List<SeriesValues> competitors, int offset, Value value, long rank) {
        boolean isRepetition = own.ranks[offset] >= rank && hasSameEnergy(own, offset, value);
        return ValueStatus.isSumWithRevision(value.status)
                && !isRepetition
                && competitors.stream()
                        .anyMatch(series ->
                                series.ranks[offset] >= rank && ValueStatus.mayHideOlderParts(series.statuses[offset]));
    }

    private static boolean hasSameEnergy(SeriesValues series, int offset, Value value) {
        return series.hasEnergy(offset) == ValueStatus.hasEnergy(value.status)
                && series.wattHours[offset] == value.wattHours;
    }

    /** Returns whether, at some second, the revision of {@code added} compares with the newest of {@code stored} as {@code sign}. */
    private static boolean hasPartInOrder(List<PartRevision> added, List<PartRevision> stored, int sign) {
        for (PartRevision part : added) {
            for (PartRevision bound : Iterables.concat(List.of(part), stored)) {
                for (int second : new int[] {bound.startSeconds(), bound.endSeconds()}) {
                    if (part.containsSecond(second)
                            && Long.signum(part.revision() - findNewestRevision(stored, second)) == sign) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static long findNewestRevision(List<PartRevision> parts, int second) {
        return parts.stream()
                .filter(part -> part.containsSecond(second))
                .mapToLong(PartRevision::revision)
                .max()
                .orElse(0);
    }

    private static boolean isTimeStamp(long revision) {
        return revision >= MIN_TIME_STAMP && revision < MAX_TIME_STAMP;
    }
}

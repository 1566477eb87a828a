package io.gridshed.center.readings;

import com.google.common.collect.ImmutableList;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.premises.PartRevision;
import io.gridshed.settlement.premises.RevisionOrder;
import io.gridshed.settlement.premises.ValueStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sums the {@link ShortValue}s of a series to intervals of the grid. Each value is part of a sum, or is counted in {@code totals}. */
record ShortValueSummer(String fileName, int gridSeconds, PremisesFileTotals totals) {
    private static final Comparator<ShortValue> BY_RANK =
            Comparator.comparingLong(ShortValue::revision).thenComparingInt(ShortValue::quality);

    /**
     * @param values all that the file has for one series, in its order. They are sorted.
     * @param sumConsumer gets each sum with its parts, in a list that is then reused
     */
    void sumValues(List<ShortValue> values, BiConsumer<ShortValue, List<ShortValue>> sumConsumer) {
        values.sort(Comparator.comparingLong(this::getInterval).thenComparing(BY_RANK.reversed()));
        List<ShortValue> parts = new ArrayList<>();
        for (ShortValue value : values) {
            if (!parts.isEmpty() && getInterval(value) != getInterval(parts.getFirst())) {
                sumConsumer.accept(sumParts(parts), parts);
                parts.clear();
            }
            ShortValue earlier = findOverlap(parts, value);
            if (earlier == null) {
                parts.add(value);
            } else {
                countOverlap(earlier, value);
            }
        }
        sumConsumer.accept(sumParts(parts), parts);
    }

    /** Returns the revisions of the {@code parts} of {@code sum}, one for each run of them, or none if no part has a revision. */
    List<PartRevision> listRevisions(ShortValue sum, List<ShortValue> parts) {
        if (sum.revision() == HeldSeries.NO_REVISION || parts.stream().allMatch(part -> part.revision() == 0)) {
            return List.of();
        }
        List<PartRevision> revisions = new ArrayList<>();
        for (ShortValue part : ImmutableList.sortedCopyOf(Comparator.comparingLong(ShortValue::startSeconds), parts)) {
            int startSeconds = (int) (part.startSeconds() - sum.startSeconds());
            int endSeconds = startSeconds + part.seconds();
            if (!revisions.isEmpty()
                    && revisions.getLast().endSeconds() == startSeconds
                    && revisions.getLast().revision() == part.revision()) {
                startSeconds = revisions.removeLast().startSeconds();
            }
            revisions.add(new PartRevision(startSeconds, endSeconds, part.revision()));
        }
        if (revisions.size() > PartRevision.MAX_COUNT_PER_INTERVAL) {
            throw new InvalidInputException(
                    "%s, line %d: the %d s from %s have more than %d runs of values with one revision; give them one revision"
                            .formatted(
                                    fileName,
                                    sum.lineNumber(),
                                    gridSeconds,
                                    Instant.ofEpochSecond(sum.startSeconds()),
                                    PartRevision.MAX_COUNT_PER_INTERVAL));
        }
        return revisions;
    }

    private void countOverlap(ShortValue kept, ShortValue other) {
        if (!ValueStatus.hasEnergy(other.quality())) {
            totals.countByQuality[other.quality()]++;
        } else if ((BY_RANK.compare(kept, other) > 0 && !RevisionOrder.differInKind(kept.revision(), other.revision()))
                || (kept.seconds() == other.seconds() && kept.milliwattHours() == other.milliwattHours())) {
            totals.repeatedCount++;
        } else {
            totals.conflictCount++;
            totals.addProblem(() -> "%s, line %d: the interval at %s has another value on line %d, which stays"
                    .formatted(
                            fileName,
                            other.lineNumber(),
                            Instant.ofEpochSecond(other.startSeconds()),
                            kept.lineNumber()));
        }
    }

    /** The sum is missing unless {@code parts}, which do not overlap, fill their interval with values. */
    private ShortValue sumParts(List<ShortValue> parts) {
        long startSeconds = getInterval(parts.getFirst()) * gridSeconds;
        long lineNumber = Long.MAX_VALUE;
        long milliwattHours = 0;
        int seconds = 0;
        int quality = ValueStatus.ACTUAL;
        for (ShortValue part : parts) {
            lineNumber = Math.min(lineNumber, part.lineNumber());
            milliwattHours += part.milliwattHours();
            seconds += part.seconds();
            quality = Math.min(quality, part.quality());
        }
        if (seconds == gridSeconds && ValueStatus.hasEnergy(quality)) {
            return new ShortValue(
                    lineNumber,
                    startSeconds,
                    gridSeconds,
                    milliwattHours,
                    quality,
                    parts.getFirst().revision());
        }
        for (ShortValue part : parts) {
            if (ValueStatus.hasEnergy(part.quality())) {
                totals.rejectedCount++;
                totals.addProblem(() ->
                        "%s, line %d: the value at %s does not count, because the file lacks a value for the rest of the %d s from %s. Send them in one file"
                                .formatted(
                                        fileName,
                                        part.lineNumber(),
                                        Instant.ofEpochSecond(part.startSeconds()),
                                        gridSeconds,
                                        Instant.ofEpochSecond(startSeconds)));
            }
        }
        long revision = parts.stream()
                .filter(part -> !ValueStatus.hasEnergy(part.quality()))
                .mapToLong(ShortValue::revision)
                .max()
                .orElse(HeldSeries.NO_REVISION);
        boolean isAbsent = quality == ValueStatus.ABSENT
                && parts.stream().allMatch(part -> part.quality() != ValueStatus.MISSING && part.milliwattHours() == 0);
        return new ShortValue(
                lineNumber,
                startSeconds,
                gridSeconds,
                0,
                isAbsent ? ValueStatus.ABSENT : ValueStatus.MISSING,
                revision);
    }

    private static @Nullable ShortValue findOverlap(List<ShortValue> parts, ShortValue value) {
        for (ShortValue part : parts) {
            if (part.startSeconds() < value.getEndSeconds() && value.startSeconds() < part.getEndSeconds()) {
                return part;
            }
        }
        return null;
    }

    private long getInterval(ShortValue value) {
        return value.startSeconds() / gridSeconds;
    }
}

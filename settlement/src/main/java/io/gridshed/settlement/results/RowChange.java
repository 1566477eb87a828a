package io.gridshed.settlement.results;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.settlement.results.RegionalManifest.StratumSummary;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a treated device's figures or flags differ between two versions. The treated devices of an event that has ended
 * are fixed, so a row is never removed.
 *
 * @param before null if the earlier version lacks the device's region
 */
public record RowChange(@Nullable ResultRow before, ResultRow after, List<Cause> causes) {
    public enum Cause {
        /** The earlier version has no row for the device. */
        ROW_ADDED,
        /** The source has changed, and another row has the shed. The figures of {@code after} are 0. */
        ROW_REMOVED,
        /** More of the device's own readings have arrived. */
        READINGS_ADDED,
        /** A correction, or a premises meter's higher revision, has replaced one of the device's readings. */
        READINGS_CORRECTED,
        /** A different value has arrived for one of the device's readings. */
        READINGS_CONFLICTED,
        /** The readings of the device's control group differ. */
        CONTROL_GROUP_CHANGED,
        /** The intervals that belong to other events differ. */
        SHARED_INTERVALS_CHANGED,
        /** The method, holidays, event days or another parameter of the version differs. */
        PARAMETERS_CHANGED,
        /** The later version was computed with a newer definition of the methods. */
        METHOD_VERSION_CHANGED,
        /** An actual value has replaced an estimate of the device. */
        ESTIMATES_REPLACED;

        @Override
        public String toString() {
            return EnumNames.formatConstant(this);
        }
    }

    /** The rows of one page in one version. */
    public record VersionPage(RegionalManifest manifest, List<ResultRow> rows) {}

    public long computeShedDifferenceWh() {
        return after.shedWh() - (before == null ? 0 : before.shedWh());
    }

    /** Returns the difference for each home that either row names. */
    public Map<String, Long> divideDifferenceByHome() {
        Map<String, Long> differences = after.divideShedByHome();
        if (before != null) {
            before.divideShedByHome().forEach((homeId, shedWh) -> differences.merge(homeId, -shedWh, Long::sum));
        }
        return differences;
    }

    /** Compares the same page of two versions; {@code earlier} is null if the region had no version. */
    public static List<RowChange> listChanges(@Nullable VersionPage earlier, VersionPage later) {
        Map<Integer, ResultRow> earlierRows = Maps.uniqueIndex(
                earlier == null ? List.of() : earlier.rows,
                row -> row.participant().deviceIndex());
        List<RowChange> changes = new ArrayList<>();
        for (ResultRow after : later.rows) {
            if (!after.participant().treated()) {
                continue;
            }
            ResultRow before = earlierRows.get(after.participant().deviceIndex());
            if (earlier == null || before == null) {
                changes.add(new RowChange(null, after, List.of(Cause.ROW_ADDED)));
            } else if (!haveEqualFigures(before, after)) {
                changes.add(new RowChange(before, after, findCauses(earlier.manifest, before, later.manifest, after)));
            }
        }
        // A home's row replaces those of all its devices.
        Set<Integer> laterIndexes = later.rows.stream()
                .map(ResultRow::participant)
                .filter(Participant::treated)
                .map(Participant::deviceIndex)
                .collect(Collectors.toSet());
        earlierRows.forEach((deviceIndex, before) -> {
            if (before.participant().treated() && !laterIndexes.contains(deviceIndex)) {
                var empty = new ResultRow(
                        before.participant().withOtherHomes(List.of()),
                        before.method(),
                        0,
                        0,
                        0,
                        0,
                        0,
                        List.of(),
                        "",
                        Set.of(),
                        0,
                        "",
                        RampShed.NONE,
                        /* missedRelease= */ null);
                changes.add(new RowChange(before, empty, List.of(Cause.ROW_REMOVED)));
            }
        });
        return changes;
    }

    private static boolean haveEqualFigures(ResultRow before, ResultRow after) {
        return before.divideShedByHome().equals(after.divideShedByHome())
                && before.meteredWh() == after.meteredWh()
                && before.reboundWh() == after.reboundWh()
                && Objects.requireNonNullElse(before.ramps(), RampShed.NONE)
                        .equals(Objects.requireNonNullElse(after.ramps(), RampShed.NONE))
                && before.missingIntervalCount() == after.missingIntervalCount()
                && before.method() == after.method()
                && before.flags().equals(after.flags());
    }

    private static List<Cause> findCauses(
            RegionalManifest earlier, ResultRow before, RegionalManifest later, ResultRow after) {
        if (earlier.parameters().resolveMethodVersion() != later.parameters().resolveMethodVersion()) {
            return List.of(Cause.METHOD_VERSION_CHANGED);
        }
        if (!earlier.parameters().withFinishedWindow().equals(later.parameters().withFinishedWindow())) {
            // Other parameters read other intervals, so the rows' inputs are not comparable.
            return List.of(Cause.PARAMETERS_CHANGED);
        }
        List<Cause> causes = new ArrayList<>();
        Set<ResultFlag> newFlags = Sets.difference(after.flags(), before.flags());
        boolean hasOtherInputs = !before.inputHash().equals(after.inputHash());
        boolean hasSameCount = before.readingCount() == after.readingCount();
        if (!hasSameCount && (after.readingCount() > before.readingCount() || before.method() == after.method())) {
            // A completed recent day makes an older day unnecessary, so late readings can also lower the count.
            causes.add(Cause.READINGS_ADDED);
        }
        if (newFlags.contains(ResultFlag.CONFLICTING_READINGS)) {
            causes.add(Cause.READINGS_CONFLICTED);
        }
        if (before.flags().contains(ResultFlag.ESTIMATED_READINGS)
                && (!after.flags().contains(ResultFlag.ESTIMATED_READINGS) || (hasOtherInputs && causes.isEmpty()))) {
            causes.add(Cause.ESTIMATES_REPLACED);
        }
        if (newFlags.contains(ResultFlag.CORRECTED_READINGS)
                || (hasOtherInputs && causes.isEmpty() && after.flags().contains(ResultFlag.CORRECTED_READINGS))) {
            causes.add(Cause.READINGS_CORRECTED);
        }
        if (hasOtherInputs && causes.isEmpty() && before.method() == after.method()) {
            causes.add(
                    before.selectedDays().equals(after.selectedDays()) && hasSameCount
                            ? findCauseOfEqualCount(before, after)
                            : Cause.READINGS_ADDED);
        }
        boolean usesControls =
                before.method() == BaselineMethod.CONTROL_GROUP || after.method() == BaselineMethod.CONTROL_GROUP;
        if (usesControls && !listControlSumsHashes(earlier, after).equals(listControlSumsHashes(later, after))) {
            causes.add(Cause.CONTROL_GROUP_CHANGED);
        }
        if (!before.participant().excludedIntervals().equals(after.participant().excludedIntervals())
                || !before.participant()
                        .resolveIntervalShares()
                        .equals(after.participant().resolveIntervalShares())
                || !before.participant()
                        .resolveCurtailedSpans()
                        .equals(after.participant().resolveCurtailedSpans())) {
            causes.add(Cause.SHARED_INTERVALS_CHANGED);
        }
        if (causes.isEmpty() && usesControls) {
            // Controls that are pooled only after the window set no flag.
            causes.add(Cause.CONTROL_GROUP_CHANGED);
        }
        return causes;
    }

    /** A revision sets no flag. A further conflict changes no value, so it keeps {@code meteredWh}. */
    private static Cause findCauseOfEqualCount(ResultRow before, ResultRow after) {
        return after.flags().contains(ResultFlag.CONFLICTING_READINGS) && before.meteredWh() == after.meteredWh()
                ? Cause.READINGS_CONFLICTED
                : Cause.READINGS_CORRECTED;
    }

    private static List<String> listControlSumsHashes(RegionalManifest manifest, ResultRow row) {
        boolean hasProfile = !row.selectedDays().isEmpty();
        boolean isPooled = row.flags().contains(ResultFlag.POOLED_CONTROLS);
        return manifest.strata().stream()
                .filter(stratum ->
                        (stratum.stratum() == row.participant().stratum() && stratum.hasProfile() == hasProfile)
                                || (isPooled && row.participant().deviceType().equals(stratum.deviceType())))
                .map(StratumSummary::controlSumsHash)
                .toList();
    }
}

package io.gridshed.center.devices;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.KnownColumns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The columns of a device file that say whether a device may be curtailed. An import stores none, so it must not drop one. */
final class EligibilityColumns {
    private static final Predicate<String> HAS_PROTECTIVE_TERM =
            KnownColumns.matchSubstrings(KnownColumns.TABLE.protectiveTerms());
    private static final Predicate<String> HAS_AMBIGUOUS_WORD =
            KnownColumns.matchWords(KnownColumns.TABLE.ambiguousWords());
    private static final Predicate<String> HAS_AMBIGUOUS_NAME_WORD =
            KnownColumns.matchWords(KnownColumns.TABLE.ambiguousNameWords());
    private static final Predicate<String> HAS_PROTECTIVE_NAME_TERM =
            KnownColumns.matchSubstrings(KnownColumns.TABLE.protectiveNameTerms());
    private static final Predicate<String> HAS_AMBIGUOUS_NAME_TERM =
            KnownColumns.matchSubstrings(KnownColumns.TABLE.ambiguousNameTerms());
    private static final Predicate<String> HAS_STATUS_TERM =
            KnownColumns.matchSubstrings(KnownColumns.TABLE.statusTerms());
    private static final Predicate<String> HAS_INACTIVE_TERM =
            KnownColumns.matchSubstrings(KnownColumns.TABLE.inactiveTerms());

    /** An item of a list, a label or a customer class, which unlike the same word in a name or an address has no word beside it. */
    private static final Predicate<String> HAS_MEDICAL_ITEM = Pattern.compile(
                    "(?is)(^|[|,;:=/(\\[\"'\\r\\n]|\\s-|(\\d|(?<![a-z])res(idential)?)[ _-])\\h*+(medical|critical.?care)"
                            + "\\h*+($|[|,;:=/()\\]\"'\\r\\n-]|y(es)?\\b)")
            .asPredicate();

    private static final Predicate<String> HAS_UNRELATED_WORD =
            KnownColumns.matchWords(KnownColumns.TABLE.unrelatedWords());

    private static final Predicate<String> HAS_CARE_WORD = KnownColumns.matchWords(KnownColumns.TABLE.careWords());
    private static final Predicate<String> HAS_FEATURE_WORD =
            KnownColumns.matchWords(KnownColumns.TABLE.featureWords());

    private final List<Column> exemptFlags;
    private final List<Column> flagColumns;
    private final Map<Column, String> inactiveCodeByColumn = new LinkedHashMap<>();
    private final Map<Column, Predicate<String>> isQuestionableByColumn = new LinkedHashMap<>();

    /** The undeclared columns that may mark a protection in words that no list has. */
    private final List<Column> unknownColumns = new ArrayList<>();

    /** Call it after every stored column has been requested from {@code reader}. */
    EligibilityColumns(CsvReader reader) {
        exemptFlags = reader.listColumns("exempt");
        reader.listColumns("inactive").forEach(column -> inactiveCodeByColumn.put(column, "yes"));
        reader.listColumns("active").forEach(column -> inactiveCodeByColumn.put(column, "no"));
        flagColumns = ImmutableList.copyOf(Iterables.concat(inactiveCodeByColumn.keySet(), exemptFlags));
        for (Column column : reader.listUndeclaredColumns()) {
            boolean isUnrelated = HAS_UNRELATED_WORD.test(column.getName());
            // The polarity is unknown, so no value is safe.
            if (HAS_PROTECTIVE_TERM.or(HAS_PROTECTIVE_NAME_TERM).test(column.getName())
                    || (!isUnrelated && isAmbiguousName(column.getName()))) {
                throw column.createNameQuestion(
                        "may say that a device must not be curtailed. Its MEANING is then exempt, inactive or active, whichever the value yes stands for",
                        "MEANING");
            }
            Predicate<String> isQuestionable =
                    HAS_PROTECTIVE_TERM.or(isUnrelated ? HAS_MEDICAL_ITEM : HAS_AMBIGUOUS_WORD);
            if (!isUnrelated && !KnownColumns.TABLE.isDescriptiveName(column.getName())) {
                isQuestionable = HAS_CARE_WORD.test(column.getName())
                        ? text -> !KnownColumns.TABLE.hasResult("exempt", text, "no")
                        : isQuestionable.or(HAS_CARE_WORD);
                if (!HAS_FEATURE_WORD.test(column.getName())) {
                    unknownColumns.add(column);
                }
            }
            isQuestionableByColumn.put(
                    column,
                    !isUnrelated && HAS_STATUS_TERM.test(column.getName())
                            ? isQuestionable
                                    .or(HAS_INACTIVE_TERM)
                                    .or(text -> KnownColumns.TABLE.hasResult("active", text, "no"))
                            : isQuestionable);
        }
    }

    private static boolean isAmbiguousName(String name) {
        return HAS_AMBIGUOUS_NAME_TERM.test(name)
                || Stream.of(name, KnownColumns.removeFlagAffixes(name).replaceFirst("customer$", ""))
                        .anyMatch(HAS_AMBIGUOUS_WORD.or(HAS_AMBIGUOUS_NAME_WORD));
    }

    /** Returns false if the mapping skips the row, and throws if it is inactive otherwise. */
    boolean checkActive() {
        for (Column column : flagColumns) {
            if (column.getRawText().equalsIgnoreCase(ColumnMapping.SKIP)) {
                return false;
            }
        }
        inactiveCodeByColumn.forEach((column, inactiveCode) -> {
            if (column.getCode().equals(inactiveCode)) {
                throw column.createValueQuestion(
                        "marks a device that must not be enrolled",
                        ColumnMapping.SKIP,
                        " to leave such rows out, or remove them");
            }
        });
        return true;
    }

    /** Counts this row's values of the unknown columns, by the columns' names. */
    void countMarkers(Map<String, MarkerCounts> countsByName, long lineNumber, BooleanSupplier isExempt) {
        for (Column column : unknownColumns) {
            countsByName
                    .computeIfAbsent(column.getName(), _ -> new MarkerCounts())
                    .addValue(column.getRawText(), lineNumber, isExempt);
        }
    }

    /** Throws if the row marks a protection or may do so, unless an exemption already covers it. */
    void checkProtection(BooleanSupplier isExempt) {
        for (Column flag : exemptFlags) {
            if (!flag.getCode().equals("no") && !isExempt.getAsBoolean()) {
                throw flag.createError(
                        "marks a protection, but the device could be curtailed; exempt such homes first, with 'exemption import'");
            }
        }
        isQuestionableByColumn.forEach((column, isQuestionable) -> {
            if (isQuestionable.test(column.getRawText()) && !isExempt.getAsBoolean()) {
                throw column.createValueQuestion(
                        "may say that the device must not be curtailed; if so, exempt it first or remove the row",
                        "\"\"",
                        " if it does not, or with " + ColumnMapping.formatColumn(column.getName(), ColumnMapping.IGNORE)
                                + " if no value of the column does");
            }
        });
    }
}

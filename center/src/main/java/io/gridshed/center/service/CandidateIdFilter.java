package io.gridshed.center.service;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Decides whether a value that another reading of a medical list's row has in an identifier's column may be an identifier. An enrolled one
 * always is. Any other needs the format of the list's identifiers, or each "Doe, John" would exempt a home "John".
 */
final class CandidateIdFilter {
    private static final Pattern LETTERS = Pattern.compile("\\p{L}+");
    private static final Pattern DIGITS = Pattern.compile("\\d+");

    private final List<String> listedIds;
    private final Predicate<String> isEnrolled;

    /** Empty until its first use, since most lists have no row with another reading. */
    private final Multiset<String> formats = HashMultiset.create();

    /** @param listedIds the column's value in each row */
    CandidateIdFilter(List<String> listedIds, Predicate<String> isEnrolled) {
        this.listedIds = listedIds;
        this.isEnrolled = isEnrolled;
    }

    /**
     * @param listedId the value that the row has with its quotes
     * @param isWholeCell whether {@code candidate} is then the value of another column, which can have the same format in every row
     */
    boolean mayBeIdentifier(String candidate, String listedId, boolean isWholeCell) {
        if (candidate.isEmpty() || isEnrolled.test(candidate)) {
            return !candidate.isEmpty();
        }
        if (formats.isEmpty()) {
            listedIds.forEach(id -> formats.add(computeFormat(id)));
        }
        String format = computeFormat(candidate);
        String listedFormat = computeFormat(listedId);
        return isWholeCell
                ? !format.equals(listedFormat) && formats.count(format) >= formats.count(listedFormat)
                : formats.contains(format);
    }

    /** "H-0017" and "AB-5" have the format "a-9". */
    private static String computeFormat(String id) {
        return DIGITS.matcher(LETTERS.matcher(id).replaceAll("a")).replaceAll("9");
    }
}

package io.gridshed.center.exemptions;

import static io.gridshed.center.exemptions.ColumnFormats.computeFormat;
import static io.gridshed.center.exemptions.ColumnFormats.computeSizedFormat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Decides whether a value that another reading of a medical list's row has in an identifier's column may be an identifier. It is one unless
 * the registry or the list's other rows are evidence for the quoted reading.
 */
final class CandidateIdFilter {
    private final List<String> listedIds;
    private final Predicate<List<String>> hasEnrolledId;
    private final UnaryOperator<List<String>> listSpellings;
    private final IntFunction<ColumnFormats> getFormatsByShift;

    /** True if the registry decides a row of that shape for its quoted reading, and none for its other reading. */
    private final Map<Shape, Boolean> isOrdinaryByShape = new HashMap<>();

    /** These three are unset until their first use, since most lists have no row with another reading. */
    private final Multiset<String> formats = HashMultiset.create();

    private final Multiset<String> sizedFormats = HashMultiset.create();
    private boolean hasZeroPaddedId;

    /**
     * @param listedId the value that the row has with its quotes
     * @param isWholeCell whether {@code id} is then the value of another column, which can have the same format in every row
     * @param shift the number of columns by which the other reading moves {@code listedId}
     */
    record Candidate(String id, String listedId, boolean isWholeCell, int shift) {
        boolean isAnotherId() {
            return !id.isEmpty() && !id.equals(listedId);
        }
    }

    private record Shape(String format, boolean isWholeCell, int shift) {
        Shape(Candidate candidate) {
            this(computeFormat(candidate.id), candidate.isWholeCell, candidate.shift);
        }
    }

    /**
     * @param listedIds the column's value in each row
     * @param listSpellings adds the other enrolled spellings of identifiers
     * @param getFormatsByShift returns the formats of the column that many after this one
     */
    CandidateIdFilter(
            List<String> listedIds,
            Predicate<List<String>> hasEnrolledId,
            UnaryOperator<List<String>> listSpellings,
            IntFunction<ColumnFormats> getFormatsByShift) {
        this.listedIds = listedIds;
        this.hasEnrolledId = hasEnrolledId;
        this.listSpellings = listSpellings;
        this.getFormatsByShift = getFormatsByShift;
    }

    /** Call it for every candidate of the list before {@link #mayBeIdentifier}. */
    void addCandidate(Candidate candidate) {
        if (candidate.isAnotherId() && isEnrolled(candidate.id) != isEnrolled(candidate.listedId)) {
            isOrdinaryByShape.merge(new Shape(candidate), isEnrolled(candidate.listedId), Boolean::logicalAnd);
        }
    }

    /** Returns whether the other reading drops an enrolled identifier, which is strong evidence for the quoted one. */
    boolean dropsEnrolledId(Candidate candidate) {
        return !candidate.id.equals(candidate.listedId) && isEnrolled(candidate.listedId);
    }

    /** @param isRowConfirmed whether {@link #dropsEnrolledId} holds for any column of the other reading */
    boolean mayBeIdentifier(Candidate candidate, boolean isRowConfirmed) {
        if (!candidate.isAnotherId()) {
            return false;
        }
        boolean fitsShiftedColumn = candidate.listedId.isEmpty()
                || getFormatsByShift.apply(candidate.shift).hasSizedFormat(candidate.listedId);
        if (!fitsShiftedColumn && isOrdinaryByShape.getOrDefault(new Shape(candidate), false)) {
            return false;
        }
        if (isEnrolled(candidate.id)) {
            return true;
        }
        countFormats();
        String format = computeFormat(candidate.id);
        boolean hasEnrolledSpelling = hasEnrolledId.test(listSpellings.apply(List.of(candidate.id)));
        boolean fitsOtherRows = hasSizedFormatInOtherRow(candidate.id, candidate);
        if (isRowConfirmed) {
            return fitsShiftedColumn
                    && fitsOtherRows
                    && !(candidate.isWholeCell || candidate.listedId.isEmpty() || hasEnrolledSpelling);
        }
        if (hasEnrolledSpelling && format.contains("a")) {
            return true;
        }
        // Such a value is a ZIP code or an account number.
        if (isZeroPadded(candidate.id) && hasEnrolledSpelling && !hasZeroPaddedId) {
            return false;
        }
        if (!fitsOtherRows
                && hasSizedFormatInOtherRow(candidate.listedId, candidate)
                && (!fitsShiftedColumn || isZeroPadded(candidate.id))) {
            return false;
        }
        String listedFormat = computeFormat(candidate.listedId);
        return candidate.isWholeCell
                ? !format.equals(listedFormat) && formats.count(format) >= formats.count(listedFormat)
                : formats.contains(format);
    }

    private boolean isEnrolled(String id) {
        return !id.isEmpty() && hasEnrolledId.test(List.of(id));
    }

    private boolean hasSizedFormatInOtherRow(String id, Candidate candidate) {
        String sizedFormat = computeSizedFormat(id);
        return sizedFormats.count(sizedFormat) > (sizedFormat.equals(computeSizedFormat(candidate.listedId)) ? 1 : 0);
    }

    private void countFormats() {
        if (formats.isEmpty()) {
            for (String id : listedIds) {
                formats.add(computeFormat(id));
                sizedFormats.add(computeSizedFormat(id));
                hasZeroPaddedId |= isZeroPadded(id);
            }
        }
    }

    private static boolean isZeroPadded(String id) {
        return id.length() > 1 && id.charAt(0) == '0';
    }
}

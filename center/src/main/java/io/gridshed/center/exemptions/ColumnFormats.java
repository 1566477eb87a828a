package io.gridshed.center.exemptions;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** The formats that one column of a file has in any row. It keeps their hashes, so a collision makes an absent format present. */
final class ColumnFormats {
    private final IntSet formatHashes = new IntOpenHashSet();
    private final IntSet sizedFormatHashes = new IntOpenHashSet();
    private int valueCount;

    /** "H-0017" and "AB-5" have the format "a-9". */
    static String computeFormat(String value) {
        var format = new StringBuilder();
        char previous = 0;
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            char symbol = Character.isLetter(character) ? 'a' : Character.isDigit(character) ? '9' : character;
            if (symbol != previous || !Character.isLetterOrDigit(symbol)) {
                format.append(symbol);
            }
            previous = symbol;
        }
        return format.toString();
    }

    /** Returns the format of {@code value} with its length. */
    static String computeSizedFormat(String value) {
        return computeFormat(value) + " " + value.length();
    }

    /** Ignores an empty {@code value}. */
    void addValue(String value) {
        if (!value.isEmpty()) {
            formatHashes.add(computeFormat(value).hashCode());
            sizedFormatHashes.add(computeSizedFormat(value).hashCode());
            valueCount++;
        }
    }

    boolean hasFormat(String value) {
        return formatHashes.contains(computeFormat(value).hashCode());
    }

    boolean hasSizedFormat(String value) {
        return sizedFormatHashes.contains(computeSizedFormat(value).hashCode());
    }

    int getValueCount() {
        return valueCount;
    }
}

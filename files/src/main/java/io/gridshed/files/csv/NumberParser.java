package io.gridshed.files.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Parses the numbers of one column, with a decimal point or comma. The column must keep to one decimal mark, so that a thousands
 * separator is never read as one. The message of each IllegalArgumentException is a predicate, such as "is out of range".
 */
final class NumberParser {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d{1,3})?");
    private static final Pattern POSSIBLY_GROUPED = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final int MAX_EXACT_DIGIT_COUNT = 15;
    private static final int MAX_CACHE_SIZE = 50_000;

    private final char separator;
    private final char[] decimalMarks;
    private final int index;
    private final Map<String, Double> cache = new HashMap<>();

    /** @param decimalMarks has at {@code index} the mark of the column's earlier rows, or 0. This object updates it. */
    NumberParser(char separator, char[] decimalMarks, int index) {
        this.separator = separator;
        this.decimalMarks = decimalMarks;
        this.index = index;
    }

    /** Returns a finite number. */
    double parseDouble(String text) {
        double plain = parsePlainNumber(text, decimalMarks[index] == '.');
        if (!Double.isNaN(plain)) {
            return plain;
        }
        if (cache.size() >= MAX_CACHE_SIZE) {
            cache.clear();
        }
        return cache.computeIfAbsent(text, this::parseDecimal);
    }

    /**
     * As {@link #parseDouble}, for a column in which values above 1,000 are common. Three digits after a mark are a
     * fraction only if an earlier row had that mark, or if it is a point in a comma-separated file.
     */
    double parseUngroupedDouble(String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return integer.doubleValue();
        }
        checkArgument(
                separator == ',' || !mayBeGrouped(text),
                "is ambiguous; write it without a thousands separator, or with other than 3 decimals");
        return parseDouble(text);
    }

    /** A zero fraction, as in 300.0, is accepted unless it could be a thousands group. */
    long parseLong(String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return integer;
        }
        double value = parseDouble(text);
        checkArgument(
                value == Math.rint(value)
                        && Math.abs(value) <= 1e15
                        && !POSSIBLY_GROUPED.matcher(text).matches(),
                "is not an integer; write it without a fraction or thousands separator");
        return (long) value;
    }

    /** Parses digits with at most one point. Returns NaN for other text. */
    static double parsePlainNumber(String text, boolean acceptsPoint) {
        long digits = 0;
        int pointPosition = -1;
        for (int position = 0; position < text.length(); position++) {
            char character = text.charAt(position);
            if (character >= '0' && character <= '9' && position < MAX_EXACT_DIGIT_COUNT) {
                digits = 10 * digits + (character - '0');
            } else if (character == '.' && acceptsPoint && pointPosition < 0 && position > 0) {
                pointPosition = position;
            } else {
                return Double.NaN;
            }
        }
        // Both operands are exact, so the quotient is the nearest double.
        return (double) digits / (double) LongMath.pow(10, pointPosition < 0 ? 0 : text.length() - pointPosition - 1);
    }

    private double parseDecimal(String text) {
        checkArgument(
                DECIMAL.matcher(text).matches(), "is not a number; write it without a unit or thousands separator");
        char earlierMark = decimalMarks[index];
        char mark = text.indexOf(',') >= 0 ? ',' : text.indexOf('.') >= 0 ? '.' : earlierMark;
        checkArgument(
                earlierMark == 0 || mark == earlierMark,
                "is ambiguous, because earlier rows use '%s' as the decimal mark",
                earlierMark);
        checkArgument(
                mark != ',' || separator == ';' || !mayBeGrouped(text),
                "is ambiguous; write it with a decimal point and no thousands separator");
        decimalMarks[index] = mark;
        double value = Double.parseDouble(text.replace(',', '.'));
        checkArgument(Double.isFinite(value), "is out of range");
        return value;
    }

    private boolean mayBeGrouped(String text) {
        return decimalMarks[index] == 0 && POSSIBLY_GROUPED.matcher(text).matches();
    }
}

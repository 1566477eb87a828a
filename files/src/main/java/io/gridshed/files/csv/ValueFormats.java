package io.gridshed.files.csv;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** Compares values by their format, to find those that can be in the wrong line or column. Only a refusal may depend on it. */
public final class ValueFormats {
    static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private static final Pattern DATE = Pattern.compile("\\d+[-/.]\\w+[-/.]\\d+.*");

    private ValueFormats() {}

    static boolean isDate(String value) {
        return DATE.matcher(value).matches();
    }

    public static boolean isNumber(String value) {
        return DIGIT.matchesAllOf(value);
    }

    /** "H-0017" and "AB-5" have the format "a-9". A number keeps its width, which alone tells a home from a ZIP code. */
    public static String computeFormat(String value) {
        if (isNumber(value)) {
            return "9".repeat(value.length());
        }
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
}

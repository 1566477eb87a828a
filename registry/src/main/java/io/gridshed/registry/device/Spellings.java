package io.gridshed.registry.device;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.HashCommon;
import java.text.Normalizer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The ways in which people, spreadsheets and data frames change the spelling of an identifier. */
public final class Spellings {
    private static final Pattern FORMATTED_INTEGER = Pattern.compile("(\\d{1,3}(?:,\\d{3})+|\\d+)(?:[.,]0+)?");

    /** Format characters, such as a zero-width space or a soft hyphen, and variation selectors. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{InVariation_Selectors}]");

    /** Scientific notation, thousands separators, a zero fraction, or a formula. A hexadecimal identifier such as 12E45 is none. */
    private static final Pattern REWRITTEN_NUMBER = Pattern.compile(
            "(?i)[+-]?\\p{Sc}?(\\d+[.,]\\d*e[+-]?\\d+|\\d+e[+-]\\d{1,3}|([1-9]\\d{0,2}([.,'\u2019\\h]\\d{3})+([.,]0+)?|\\d+[.,]0*))|=\".*");

    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher NUMBER_CHARACTER = DIGIT.or(CharMatcher.anyOf("'\"=.,"));

    /** The significant digits of a number in a spreadsheet. */
    private static final int SPREADSHEET_DIGIT_COUNT = 15;

    private Spellings() {}

    /** Returns whether {@code id} has a notation that a program gives to a number, and so is not the identifier that it was. */
    public static boolean isRewrittenNumber(String id) {
        return !Character.isLetter(id.charAt(0)) && REWRITTEN_NUMBER.matcher(id).matches();
    }

    public static boolean isNumeric(String id) {
        return NUMBER_CHARACTER.matchesAllOf(id);
    }

    /**
     * Ignores letter case, Unicode compatibility forms, invisible characters, spaces, hyphens and underscores, and what a
     * spreadsheet does to an integer: lost leading zeros, thousands separators, a zero fraction and the quotes that mark it as
     * text. A separator between two digits counts, so that 1-23 and 12-3 stay distinct.
     */
    public static long computeFoldedHash(String id) {
        boolean isAscii = isAscii(id);
        String text = removeNumberFormat(isAscii ? id : normalizeText(id));
        long hash = 0;
        boolean followsDigit = false;
        boolean followsSeparator = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == ' '
                    || character == '_'
                    || character == '\''
                    || character == '"'
                    || (character == '=' && text.startsWith("=\""))
                    || (isAscii ? character == '-' : Character.getType(character) == Character.DASH_PUNCTUATION)) {
                followsSeparator = true;
                continue;
            }
            boolean isDigit = isAscii ? character >= '0' && character <= '9' : Character.isDigit(character);
            if (isDigit && followsDigit && followsSeparator) {
                hash = HashCommon.murmurHash3(hash + '-');
            }
            if (hash != 0 || character != '0') {
                hash = HashCommon.murmurHash3(
                        hash + (isAscii ? Ascii.toLowerCase(character) : Character.toLowerCase(character)));
            }
            followsDigit = isDigit;
            followsSeparator = false;
        }
        return hash;
    }

    /** Returns whether {@code allIds} has every one of {@code ids}, and otherwise only their spellings. */
    public static boolean addsOnlySpellings(List<String> allIds, List<String> ids) {
        Set<Long> foldedHashes = ids.stream().map(Spellings::computeFoldedHash).collect(Collectors.toSet());
        return new HashSet<>(allIds).containsAll(ids)
                && allIds.stream().map(Spellings::computeFoldedHash).allMatch(foldedHashes::contains);
    }

    /** Replaces each invisible character by its code point, for a message. */
    public static String escapeInvisible(String id) {
        return isAscii(id)
                ? id
                : INVISIBLE
                        .matcher(id)
                        .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }

    /** Returns whether {@code id} is an integer with more digits than a spreadsheet keeps. */
    public static boolean isLongInteger(String id) {
        return id.length() > SPREADSHEET_DIGIT_COUNT
                && DIGIT.matchesAllOf(id)
                && CharMatcher.is('0').trimLeadingFrom(id).length() > SPREADSHEET_DIGIT_COUNT;
    }

    /** Returns whether a spreadsheet may have replaced the last digits of {@code longInteger} by zeros. */
    public static boolean isRounded(String longInteger) {
        return CharMatcher.is('0').trimFrom(longInteger).length() <= SPREADSHEET_DIGIT_COUNT;
    }

    /** ASCII text is in every Unicode normal form, and this test is several times faster than a normalizer. */
    public static boolean isAscii(String text) {
        int bits = 0;
        for (int index = 0; index < text.length(); index++) {
            bits |= text.charAt(index);
        }
        return bits <= Ascii.MAX;
    }

    private static String normalizeText(String id) {
        return INVISIBLE.matcher(Normalizer.normalize(id, Normalizer.Form.NFKC)).replaceAll("");
    }

    private static String removeNumberFormat(String id) {
        if (id.indexOf('.') < 0 && id.indexOf(',') < 0) {
            return id;
        }
        Matcher number = FORMATTED_INTEGER.matcher(id);
        return number.matches() ? number.group(1).replace(",", "") : id;
    }
}

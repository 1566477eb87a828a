package io.gridshed.migration.v4.device;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ways in which people, spreadsheets and data frames change the spelling of an identifier. */
public final class SpellingsV4 {
    private static final Pattern FORMATTED_INTEGER = Pattern.compile("(\\d{1,3}(?:,\\d{3})+|\\d+)(?:[.,]0+)?");

    /** Format characters, such as a zero-width space or a soft hyphen, and variation selectors. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{InVariation_Selectors}]");

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d{1,3}");

    /** The significant digits of a number in a spreadsheet. */
    public static final int SPREADSHEET_DIGIT_COUNT = 15;

    private SpellingsV4() {}

    /** Such a number has lost its last digits, so it cannot be compared with the identifier that it was. */
    public static boolean isInScientificNotation(String id) {
        return id.indexOf('+') > 0 && SCIENTIFIC_NOTATION.matcher(id).matches();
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
            boolean isDigit = Character.isDigit(character);
            if (isDigit && followsDigit && followsSeparator) {
                hash = HashCommon.murmurHash3(hash + '-');
            }
            if (hash != 0 || character != '0') {
                hash = HashCommon.murmurHash3(hash + Character.toLowerCase(character));
            }
            followsDigit = isDigit;
            followsSeparator = false;
        }
        return hash;
    }

    /** Returns whether {@code allIds} has every one of {@code ids}, and otherwise only their spellings. */
    public static boolean addsOnlySpellings(List<String> allIds, List<String> ids) {
        Set<Long> foldedHashes =
                ids.stream().map(SpellingsV4::computeFoldedHash).collect(Collectors.toSet());
        return new HashSet<>(allIds).containsAll(ids)
                && allIds.stream().map(SpellingsV4::computeFoldedHash).allMatch(foldedHashes::contains);
    }

    /** Replaces each invisible character by its code point, for a message. */
    public static String escapeInvisible(String id) {
        return INVISIBLE
                .matcher(id)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }

    /** Returns whether {@code id} is an integer with more digits than a spreadsheet keeps. */
    public static boolean isLongInteger(String id) {
        return id.length() > SPREADSHEET_DIGIT_COUNT
                && CharMatcher.inRange('0', '9').matchesAllOf(id)
                && CharMatcher.is('0').trimLeadingFrom(id).length() > SPREADSHEET_DIGIT_COUNT;
    }

    /** Returns what a spreadsheet can make of a long integer: it replaces the last digits by zeros, with or without rounding. */
    public static List<String> listRoundedForms(String longInteger) {
        return Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                .map(mode ->
                        new BigDecimal(longInteger, new MathContext(SPREADSHEET_DIGIT_COUNT, mode)).toPlainString())
                .toList();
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

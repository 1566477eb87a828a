package io.gridshed.center.service;

import it.unimi.dsi.fastutil.HashCommon;
import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ways in which people, spreadsheets and data frames change the spelling of an identifier. */
final class Spellings {
    private static final Pattern FORMATTED_INTEGER = Pattern.compile("(\\d{1,3}(?:,\\d{3})+|\\d+)(?:[.,]0+)?");

    /** Format characters, such as a zero-width space or a soft hyphen, and variation selectors. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{InVariation_Selectors}]");

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d{1,3}");

    private Spellings() {}

    /** Such a number has lost its last digits, so it cannot be compared with the identifier that it was. */
    static boolean isInScientificNotation(String id) {
        return id.indexOf('+') > 0 && SCIENTIFIC_NOTATION.matcher(id).matches();
    }

    /**
     * Ignores letter case, Unicode compatibility forms, invisible characters, spaces, hyphens and underscores, and what a
     * spreadsheet does to an integer: lost leading zeros, thousands separators, a zero fraction and the quotes that mark it as
     * text. A separator between two digits counts, so that 1-23 and 12-3 stay distinct.
     */
    static long computeFoldedHash(String id) {
        boolean isAscii = SpellingCheck.isAscii(id);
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

    /** Replaces each invisible character by its code point, for a message. */
    static String escapeInvisible(String id) {
        return INVISIBLE
                .matcher(id)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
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

package io.gridshed.center.service;

import java.util.regex.Pattern;

/**
 * Finds text that marks a protection under any column name, such as that of a rate plan, a customer class or a note.
 *
 * <p>A missed mark curtails a medical home, and a false one only refuses a file. So a mark is denied only by a field that
 * consists of the mark and its denial, and {@code do not curtail} is never denied.
 */
final class ProtectiveMarks {
    /** A word boundary, which unlike {@code \b} also holds after an underscore or a digit. */
    private static final String WORD_START = "(?<![a-z])";

    private static final String PHRASE =
            "(medical(\\s++|.)?(baseline|exempt|need|priority|equipment)|life(\\s++|.)?(support|sustain))";

    /** These count only as a whole item or a customer class, because they are also part of many names. */
    private static final String ITEM = "(medical|critical.?care)";

    /** What follows the closing quote of a JSON key whose value is negative or empty. */
    private static final String NEGATIVE_JSON_VALUE = "\\s*+:\\s*+[\"']?(no?|none|null|f|false|0|n/?a)?[\"']?\\s*+[,}]";

    /** An item on its own line, after a label, or in a JSON list or object. */
    private static final String STRUCTURED_ITEM = "(^|[|,;:=\\[\"'\\r\\n])\\h*+" + ITEM
            + "(?=\\h*+($|[|,;\\]\\r\\n])|[\"'](?![a-z]|" + NEGATIVE_JSON_VALUE + "))";

    private static final Pattern MARK = Pattern.compile("(?is)do(.?not|n.?t).?curtail"
            + "|" + STRUCTURED_ITEM
            + "|" + WORD_START + "(?<!" + WORD_START + "non[ _-])(res)?" + PHRASE
            + "|((^|[|,;/(]|\\s-)\\s*|(\\d|" + WORD_START + "res(idential)?)[ _-])" + ITEM
            + "(?=\\s*($|[|,;:=()]|/(?!\\s*dental))|\\s+(-|y(es)?\\b))");

    private static final String DENIABLE_MARK = "(" + PHRASE + "(s|ion|ing)?|" + ITEM + ")";

    /** The start of a field, and optionally a verb, a customer class or a rate code such as {@code E-1}. */
    private static final String FIELD_START =
            "(?<![^|,;\\r\\n])[ {\"]*+(((customer )?(is|has|on)|res(idential)?|[a-z]{1,3}-?\\d{1,2})[ _])?";

    /** A comma before a digit can be a decimal comma. */
    private static final String FIELD_END = "[ .\"}]*+(?=$|[|;\\r\\n]|,(?!\\d))";

    private static final String NEGATION =
            "not?([ _](an?|any|known|longer|on)){0,3}[ _]" + DENIABLE_MARK + "( customer| equipment)?";

    private static final String NEGATIVE_VALUE = DENIABLE_MARK
            + "([ \"]*+[:=?][ \"]*+(no?|none|f|false|0|n/?a|not enrolled|not applicable)"
            + "|_(no?|none|false)"
            + "| (ended|expired|removed)( (in |on )?\\d[\\d/.-]*+)?)";

    private static final Pattern DENYING_FIELD =
            Pattern.compile("(?i)" + FIELD_START + "(" + NEGATION + "|" + NEGATIVE_VALUE + ")" + FIELD_END);

    private ProtectiveMarks() {}

    /** Returns whether {@code text} has a mark outside the fields that deny one. */
    static boolean hasMark(String text) {
        return MARK.matcher(text).find()
                && MARK.matcher(DENYING_FIELD.matcher(text).replaceAll("")).find();
    }
}

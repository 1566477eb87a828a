package io.gridshed.center.service;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.CsvReader.Column;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The extra columns of a device file that can say that a device must not be curtailed, such as a medical flag. An import
 * cannot store them, so it refuses a row in which they do.
 */
final class EligibilityColumns {
    private static final Pattern FLAG_NAME = Pattern.compile(
            "medic|life(support|sustain|saving)|critical(?!peak|ity)|vulnerab|oxygen|dialysis|ventilator"
                    + "|(essential|sensitive|protected|priority)(load|customer|care|service)|special(need|care)|electric(ity|ally)?dependent"
                    + "|^(is|has)?(mbl|lse|psr|dme|med(base(line)?|alert|cert)?|protected)(flag|ind(icator)?|status|yn|customer)?$"
                    + "|exempt|opt(ed)?out|donot|exclu");
    private static final Pattern UNSET_FLAG = Pattern.compile("(?i)|n|no|none|n/a|f|false|0|-");
    private static final Pattern STATUS_NAME = Pattern.compile("status|enroll?(ed|ment$)|^(is)?active|eligible");
    private static final Pattern INACTIVE_STATUS = Pattern.compile(
            "(?i)n|no|false|0|closed|disabled|removed"
                    + "|(un|de|dis|in|not).?(enrol|activ|eligib).*|(cancel|suspend|terminat|withdr|exempt|medic|opt.*out|moved?.?out|vacant|deceased).*");

    private final List<Column> flags;
    private final List<Column> statuses;

    /** Call it after every stored column has been requested from {@code reader}. */
    EligibilityColumns(CsvReader reader) {
        flags = reader.findIgnoredColumns(FLAG_NAME.asPredicate());
        statuses = reader.findIgnoredColumns(
                STATUS_NAME.asPredicate().and(FLAG_NAME.asPredicate().negate()));
    }

    void checkRow() {
        for (Column flag : flags) {
            if (!UNSET_FLAG.matcher(flag.getOptionalText()).matches()) {
                throw flag.createError("would be dropped, and the device could be curtailed; load such homes with"
                        + " 'exemption import' first, and then remove the column");
            }
        }
        for (Column status : statuses) {
            if (INACTIVE_STATUS.matcher(status.getOptionalText()).matches()) {
                throw status.createError("would be dropped, and the device could be curtailed; remove the row, and use"
                        + " 'device remove' if the device is enrolled");
            }
        }
    }
}

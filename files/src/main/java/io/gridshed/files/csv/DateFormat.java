package io.gridshed.files.csv;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.gridshed.files.format.InvalidInputException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The order of a numeric date that ends with its year. The date alone does not reveal it, so the user states it. */
public enum DateFormat {
    MONTH_FIRST("MM/DD/YYYY", "$3-$1-$2"),
    DAY_FIRST("DD/MM/YYYY", "$3-$2-$1");

    private static final Pattern DATE = Pattern.compile("^(\\d{1,2})[/.-](\\d{1,2})[/.-](\\d{4}|\\d{2})(?!\\d)");

    private final String pattern;
    private final String isoReplacement;

    DateFormat(String pattern, String isoOrder) {
        this.pattern = pattern;
        isoReplacement = isoOrder;
    }

    /** Parses {@code MM/DD/YYYY} or {@code DD/MM/YYYY}, in any letter case. */
    @JsonCreator
    public static DateFormat parseFormat(String text) {
        return Arrays.stream(values())
                .filter(format -> format.pattern.equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("date_format='%s' is not one of %s"
                        .formatted(InvalidInputException.truncateValue(text), Arrays.toString(values()))));
    }

    /** Returns the format that {@code dates} imply by a day above 12, unless none has one or they disagree. */
    public static Optional<DateFormat> inferFormat(List<String> dates) {
        Set<DateFormat> formats = EnumSet.noneOf(DateFormat.class);
        for (String date : dates) {
            Matcher match = DATE.matcher(date);
            if (!match.find()) {
                continue;
            }
            if (Integer.parseInt(match.group(1)) > 12) {
                formats.add(DAY_FIRST);
            }
            if (Integer.parseInt(match.group(2)) > 12) {
                formats.add(MONTH_FIRST);
            }
        }
        return formats.size() == 1 ? formats.stream().findFirst() : Optional.empty();
    }

    /** Rewrites a leading date with the year first. A year of two digits is in this century. Other text is unchanged. */
    String toIsoOrder(String text) {
        return DATE.matcher(text).replaceFirst(date -> (date.group(3).length() == 2 ? "20" : "") + isoReplacement);
    }

    @JsonValue
    @Override
    public String toString() {
        return pattern;
    }
}

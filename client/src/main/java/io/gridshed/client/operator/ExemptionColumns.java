package io.gridshed.client.operator;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.CsvReader.Column;
import java.util.List;

/** The columns of a medical list, under the names that utilities give them. */
public record ExemptionColumns(Column deviceId, Column homeId, Column reason, Column until) {
    public static final List<String> REQUIRED_COLUMNS = List.of("home_id or device_id");

    private static final String PREMISE_SYNONYMS =
            "^(home|house(hold)?|premises?|service(point|location))(id|no|number|code)?$";
    private static final String ACCOUNT_SYNONYMS = "^(site|account|customer)(id|no|number|code)?$";
    private static final String HOME_SYNONYMS = PREMISE_SYNONYMS + "|" + ACCOUNT_SYNONYMS;
    private static final List<String> REASON_NAMES =
            List.of("reason", "condition", "equipment", "medical_condition", "medical_equipment");
    private static final List<String> END_NAMES = List.of(
            "until",
            "end",
            "end_date",
            "expires",
            "expires_at",
            "expires_on",
            "expiry",
            "expiry_date",
            "expiration",
            "expiration_date",
            "valid_until",
            "valid_to");

    public static ExemptionColumns findColumns(CsvReader reader) {
        return new ExemptionColumns(
                reader.getColumn("device_id"),
                reader.getColumn("home_id"),
                findColumn(reader, REASON_NAMES),
                findColumn(reader, END_NAMES));
    }

    /** Throws if the file lacks {@code home_id}, and has an ignored column that may be meant for it. */
    public static void checkHomeColumn(CsvReader reader) {
        reader.checkNoNearMiss("home_id", HOME_SYNONYMS);
    }

    /** Like {@link #checkHomeColumn} for a list of devices, in which a site, account or customer may be only a description. */
    public static void checkPremiseColumn(CsvReader reader) {
        reader.checkNoNearMiss("home_id", PREMISE_SYNONYMS);
    }

    /** Returns the columns of sites, accounts and customers in a file without {@code home_id}. Only their values show if they are homes. */
    public List<Column> findAccountColumns(CsvReader reader) {
        return homeId.isPresent() ? List.of() : reader.findIgnoredColumns(key -> key.matches(ACCOUNT_SYNONYMS));
    }

    /** Throws if the current row names neither a home nor a device. */
    public void checkRow(CsvReader reader) {
        if ((deviceId.getOptionalText() + homeId.getOptionalText())
                .codePoints()
                .noneMatch(Character::isLetterOrDigit)) {
            throw reader.createError("the row has neither a home_id nor a device_id; add one, or remove the row");
        }
    }

    private static Column findColumn(CsvReader reader, List<String> names) {
        return names.stream()
                .map(reader::getColumn)
                .filter(Column::isPresent)
                .findFirst()
                .orElseGet(() -> reader.getColumn(names.getFirst()));
    }
}

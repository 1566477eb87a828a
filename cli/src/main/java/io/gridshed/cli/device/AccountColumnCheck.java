package io.gridshed.cli.device;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.CsvReader.Column;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ExemptionColumns;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.core.device.Spellings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Refuses a list of devices whose homes are in a column such as {@code Account}, because the other devices of those homes would
 * not be exempt. Such a column is often only a description, so the registry decides, for a sample of the rows.
 */
final class AccountColumnCheck {
    private static final int MAX_SAMPLE_SIZE = 16;

    private final CsvReader reader;
    private final Column deviceId;
    private final List<Column> columns;
    private final List<Row> rows = new ArrayList<>();

    private record Row(long lineNumber, String deviceId, List<String> values) {}

    AccountColumnCheck(CsvReader reader, ExemptionColumns exemptionColumns) {
        this.reader = reader;
        deviceId = exemptionColumns.deviceId();
        columns = exemptionColumns.findAccountColumns(reader);
    }

    void addRow() {
        List<String> values = columns.stream().map(Column::getRawText).toList();
        if (!values.stream().allMatch(String::isEmpty)) {
            rows.add(new Row(reader.getLineNumber(), deviceId.getText(), values));
        }
    }

    void checkValues(OperatorClient client) {
        int sampleSize = Math.min(rows.size(), MAX_SAMPLE_SIZE);
        List<InvalidInputException> errors = IntStream.range(0, sampleSize)
                .mapToObj(index -> rows.get(index * rows.size() / sampleSize))
                .gather(Gatherers.mapConcurrent(MAX_SAMPLE_SIZE, row -> findError(row, client)))
                .flatMap(Optional::stream)
                .toList();
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
    }

    private Optional<InvalidInputException> findError(Row row, OperatorClient client) {
        return fetchHomeId(row.deviceId(), client)
                .flatMap(homeId -> IntStream.range(0, columns.size())
                        .filter(index -> !row.values().get(index).isEmpty()
                                && Spellings.computeFoldedHash(row.values().get(index))
                                        == Spellings.computeFoldedHash(homeId))
                        .mapToObj(index -> reader.createError(
                                row.lineNumber(),
                                ("%s='%s' is the home of device_id='%s', whose other devices would not be exempt;"
                                                + " rename the column to home_id, or remove it")
                                        .formatted(
                                                columns.get(index).getName(),
                                                row.values().get(index),
                                                row.deviceId())))
                        .findFirst());
    }

    /** The exemption itself reports an unknown device. */
    private static Optional<String> fetchHomeId(String id, OperatorClient client) {
        try {
            return Optional.ofNullable(client.getDevice(id).homeId());
        } catch (ProblemException e) {
            if (e.getProblem().status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }
}

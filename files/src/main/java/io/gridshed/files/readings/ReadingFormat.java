package io.gridshed.files.readings;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The formats of a readings file. Devices have only the first. */
public enum ReadingFormat {
    CSV,
    WIDE,
    ESPI,
    CMEP,
    NEM12;

    private static final int MAX_HEADER_END_BYTES = 1 << 20;

    /** @param expectedRowCount of the two CSV formats */
    public record Source(
            InputStream input,
            String name,
            ColumnMapping mapping,
            @Nullable Long expectedRowCount) {
        public CsvReader openReader(List<String> requiredColumns) throws IOException {
            return CsvReader.openReader(input, name, requiredColumns, mapping, expectedRowCount);
        }
    }

    public static ReadingFormat parseFormat(String name) {
        return Enums.getIfPresent(ReadingFormat.class, Ascii.toUpperCase(name))
                .toJavaUtil()
                .orElseThrow(() -> new InvalidInputException("format='%s' is not one of csv, wide, espi, cmep and nem12"
                        .formatted(InvalidInputException.truncateValue(name))));
    }

    /** Returns whether the file has premises meters and not devices, and consumes none of it. */
    public boolean hasPremisesMeters(BufferedInputStream input, ColumnMapping mapping) throws IOException {
        input.mark(MAX_HEADER_END_BYTES);
        byte[] prefix = input.readNBytes(MAX_HEADER_END_BYTES);
        input.reset();
        return this != CSV
                || mapping.constants().containsKey("meter_id")
                || (!CsvReader.hasHeader(prefix, List.of("device_id", "interval_start"), mapping)
                        && CsvReader.hasHeader(prefix, List.of(MeterColumns.KEY_COLUMN), mapping));
    }

    /** Passes all values of a file of premises meters to {@code sink}, and returns its ignored columns. Throws at the first defect. */
    public List<String> readValues(Source source, MeterValueSink sink) throws IOException {
        Checks.checkInput(
                this == CSV || this == WIDE || source.expectedRowCount() == null,
                "expected_row_count applies only to the formats csv and wide");
        switch (this) {
            case CSV -> {
                return LongCsvParser.parseFile(source, sink);
            }
            case WIDE -> {
                return WideCsvParser.parseFile(source, sink);
            }
            case ESPI -> new EspiParser(source, sink).readFeed();
            case CMEP -> new CmepParser(source, sink).readRecords();
            case NEM12 -> new Nem12Parser(source, sink).readRecords();
        }
        return List.of();
    }
}

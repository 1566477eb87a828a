package io.gridshed.cli.results;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.CellPart;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a series of statements has booked for each device. It stands in for the rows of a settled version that a region has lost.
 *
 * @param directories those of adjoining statements, oldest first
 */
record StatementLedger(List<Path> directories) {
    static final String FILE_NAME = "ledger.jsonl.gz";

    /** One line of the file. */
    record Booking(
            String eventId, String region, @Nullable String cell, String homeId, String deviceId, long differenceWh)
            implements CellPart {}

    static SequenceWriter openWriter(Path directory) throws IOException {
        return Mappers.JSON
                .writer()
                .withRootValueSeparator("\n")
                .writeValues(new GZIPOutputStream(Files.newOutputStream(directory.resolve(FILE_NAME))));
    }

    /** Returns the sum of each device's bookings, by its identifier. A statement of an earlier release has none. */
    Map<String, Booking> sumBookings(String eventId, String cell) {
        Map<String, Booking> sums = new TreeMap<>();
        for (Path directory : directories) {
            Path file = directory.resolve(FILE_NAME);
            if (!Files.exists(file)) {
                continue;
            }
            try (InputStream input = Files.newInputStream(file);
                    MappingIterator<Booking> bookings =
                            RequiredFields.JSON.readerFor(Booking.class).readValues(new GZIPInputStream(input))) {
                while (bookings.hasNextValue()) {
                    Booking booking = bookings.nextValue();
                    if (booking.eventId.equals(eventId) && booking.resolveCell().equals(cell)) {
                        sums.merge(
                                booking.deviceId,
                                booking,
                                (sum, next) -> new Booking(
                                        eventId,
                                        next.region,
                                        next.cell,
                                        next.homeId,
                                        next.deviceId,
                                        sum.differenceWh + next.differenceWh));
                    }
                }
            } catch (IOException e) {
                throw new InvalidInputException(file + " is damaged: " + e.getMessage(), e);
            }
        }
        return sums;
    }
}

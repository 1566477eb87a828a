package io.gridshed.center.devices;

import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.center.imports.RowDefect;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.IdentifierColumn;
import io.gridshed.registry.device.IntColumn;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Refuses a device file that names a device twice, or has a second spelling of an identifier. */
final class DeviceIdentifierCheck {
    private static final int MAX_LABEL_COUNT = 1_000_000;
    private static final int MIN_PARALLEL_ROW_COUNT = 2000;

    private final CsvReader reader;
    private final DeviceDirectory directory;
    private final IntColumn lineNumberByDirectoryIndex = new IntColumn();
    private final SpellingCheck deviceIds;
    private final SpellingCheck homeIds;
    private final SpellingCheck substations;
    private final SpellingCheck feeders;
    private final SpellingCheck vendorGroups;

    DeviceIdentifierCheck(CsvReader reader, DeviceDirectory directory) {
        this.reader = reader;
        this.directory = directory;
        deviceIds = new SpellingCheck(reader, IdentifierColumn.DEVICE_ID);
        homeIds = new SpellingCheck(reader, IdentifierColumn.HOME_ID);
        substations = new SpellingCheck(reader, IdentifierColumn.SUBSTATION);
        feeders = new SpellingCheck(reader, IdentifierColumn.FEEDER);
        vendorGroups = new SpellingCheck(reader, IdentifierColumn.VENDOR_GROUP);
    }

    /**
     * Compares {@code rows} with each other and with all earlier rows, and throws the defect with the lowest line number. Each
     * column's check mostly waits for cache misses in a table of its own, so those of a large block run in parallel.
     *
     * @param otherTask runs beside the checks, and ends before this method does
     */
    void checkRows(DeviceRows rows, Runnable otherTask) {
        List<Supplier<Optional<RowDefect>>> tasks = List.of(
                () -> findRepeatedEnrolledDevice(rows),
                () -> deviceIds.addIds(rows.newDeviceIds, /* isUnique= */ true, Integer.MAX_VALUE),
                () -> homeIds.addIds(rows.newHomeIds, /* isUnique= */ false, Integer.MAX_VALUE),
                () -> substations.addIds(rows.newSubstations, /* isUnique= */ false, MAX_LABEL_COUNT),
                () -> feeders.addIds(rows.newFeeders, /* isUnique= */ false, MAX_LABEL_COUNT),
                () -> vendorGroups.addIds(rows.newVendorGroups, /* isUnique= */ false, Integer.MAX_VALUE),
                () -> {
                    otherTask.run();
                    return Optional.empty();
                });
        Optional<RowDefect> defect = StreamSupport.stream(
                        tasks.spliterator(),
                        Arrays.stream(rows.rowCountByChange).sum() >= MIN_PARALLEL_ROW_COUNT)
                .map(Supplier::get)
                .flatMap(Optional::stream)
                .min(Comparator.comparingInt(RowDefect::lineNumber));
        if (defect.isPresent()) {
            throw reader.createError(defect.get().lineNumber(), defect.get().message());
        }
    }

    /**
     * After the last row, compares the new identifiers with those of {@code restrictions} and of the directory. Returns the
     * checks that remain for after the commit.
     */
    List<ConcurrentSpellingCheck> checkRegistry(Stream<Restriction> restrictions) {
        restrictions.forEach(restriction -> {
            homeIds.checkRestriction(restriction);
            deviceIds.checkRestriction(restriction);
        });
        List<SpellingCheck> checks = List.of(deviceIds, homeIds, substations, feeders, vendorGroups);
        checks.forEach(check -> check.checkDirectory(directory, /* includesRemoved= */ false));
        return checks.stream().map(SpellingCheck::createConcurrentCheck).toList();
    }

    long getHeapBytes() {
        return Stream.of(deviceIds, homeIds, substations, feeders, vendorGroups)
                .mapToLong(SpellingCheck::getHeapBytes)
                .sum();
    }

    private Optional<RowDefect> findRepeatedEnrolledDevice(DeviceRows rows) {
        for (int position = 0; position < rows.directoryIndexes.size(); position++) {
            int index = rows.directoryIndexes.getInt(position);
            int lineNumber = rows.directoryIndexLineNumbers.getInt(position);
            int earlierLineNumber = lineNumberByDirectoryIndex.getValue(index);
            if (earlierLineNumber != 0) {
                return Optional.of(new RowDefect(
                        lineNumber, deviceIds.describeRepetition(directory.getDeviceId(index), earlierLineNumber)));
            }
            lineNumberByDirectoryIndex.setValue(index, lineNumber);
        }
        return Optional.empty();
    }
}

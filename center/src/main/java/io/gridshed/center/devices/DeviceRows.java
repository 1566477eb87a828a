package io.gridshed.center.devices;

import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.registry.device.PackedRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a device file that are valid one by one, and have yet to be compared with each other. */
final class DeviceRows {
    static final int MAX_PACKED_RECORD_COUNT = 2000;

    enum Change {
        NEW,
        UPDATED,
        UNCHANGED,
        SKIPPED
    }

    /** The rows of one region. */
    static final class RegionRows {
        final List<PackedRecords.Encoder> changedRecords = new ArrayList<>();
        int rowCount;
    }

    final Map<String, RegionRows> rowsByRegion = new HashMap<>();
    final int[] rowCountByChange = new int[Change.values().length];

    /** The regions that have yet to release a device of these rows, and may command it until then. */
    final Set<String> releasingRegions = new TreeSet<>();

    /** See {@link EligibilityColumns#addUnknownColumns}. */
    final Set<String> unknownColumns = new LinkedHashSet<>();

    final IntArrayList directoryIndexes = new IntArrayList();
    final IntArrayList directoryIndexLineNumbers = new IntArrayList();
    final SpellingCheck.Batch newDeviceIds;
    final SpellingCheck.Batch newHomeIds;
    final SpellingCheck.Batch newSubstations;
    final SpellingCheck.Batch newFeeders;
    long lastLineNumber;

    /** The defect of the row that follows these. */
    @Nullable
    InvalidInputException defect;

    DeviceRows(ColumnMapping mapping) {
        newDeviceIds = new SpellingCheck.Batch(mapping.getIdentifierRule("device_id"));
        newHomeIds = new SpellingCheck.Batch(mapping.getIdentifierRule("home_id"));
        newSubstations = new SpellingCheck.Batch(mapping.getIdentifierRule("substation"));
        newFeeders = new SpellingCheck.Batch(mapping.getIdentifierRule("feeder"));
    }

    void addRow(String region, DeviceRecord device, Change change) {
        RegionRows rows = rowsByRegion.computeIfAbsent(region, _ -> new RegionRows());
        rows.rowCount++;

        rowCountByChange[change.ordinal()]++;
        if (change != Change.UNCHANGED) {
            if (rows.changedRecords.isEmpty()
                    || rows.changedRecords.getLast().getRecordCount() == MAX_PACKED_RECORD_COUNT) {
                rows.changedRecords.add(new PackedRecords.Encoder());
            }
            rows.changedRecords.getLast().addRecord(device);
        }
    }
}

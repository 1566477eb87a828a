package io.gridshed.center.devices;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.registry.device.PackedRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

    /** The rows of one cell, or the new ones of a region that has several. */
    static final class RowGroup {
        final List<PackedRecords.Encoder> changedRecords = new ArrayList<>();
        int rowCount;

        /** Returns the encoder for the next record. */
        PackedRecords.Encoder getEncoder() {
            if (changedRecords.isEmpty() || changedRecords.getLast().getRecordCount() == MAX_PACKED_RECORD_COUNT) {
                changedRecords.add(new PackedRecords.Encoder());
            }
            return changedRecords.getLast();
        }
    }

    final Map<String, RowGroup> rowsByCell = new HashMap<>();
    final Map<String, RowGroup> unplacedRowsByRegion = new HashMap<>();

    /** The enrolled devices of regions with several cells that get another home or vendor's group. */
    final ListMultimap<String, DeviceRecord> regroupedDevicesByCell = ArrayListMultimap.create();

    final int[] rowCountByChange = new int[Change.values().length];

    /** The regions that have yet to release a device of these rows, and may command it until then. */
    final Set<String> releasingRegions = new TreeSet<>();

    /** See {@link EligibilityColumns#countMarkers}. */
    final Map<String, MarkerCounts> markerCountsByName = new LinkedHashMap<>();

    final IntArrayList directoryIndexes = new IntArrayList();
    final IntArrayList directoryIndexLineNumbers = new IntArrayList();
    final SpellingCheck.Batch newDeviceIds;
    final SpellingCheck.Batch newHomeIds;
    final SpellingCheck.Batch newSubstations;
    final SpellingCheck.Batch newFeeders;
    final SpellingCheck.Batch newVendorGroups;
    long lastLineNumber;

    /** The defect of the row that follows these. */
    @Nullable
    InvalidInputException defect;

    DeviceRows(ColumnMapping mapping) {
        newDeviceIds = new SpellingCheck.Batch(mapping.getIdentifierRule("device_id"));
        newHomeIds = new SpellingCheck.Batch(mapping.getIdentifierRule("home_id"));
        newSubstations = new SpellingCheck.Batch(mapping.getIdentifierRule("substation"));
        newFeeders = new SpellingCheck.Batch(mapping.getIdentifierRule("feeder"));
        newVendorGroups = new SpellingCheck.Batch(mapping.getIdentifierRule("vendor_group"));
    }

    void addRow(String cell, DeviceRecord device, Change change) {
        addRow(rowsByCell.computeIfAbsent(cell, _ -> new RowGroup()), device, change);
    }

    void addUnplacedRow(String region, DeviceRecord device) {
        addRow(unplacedRowsByRegion.computeIfAbsent(region, _ -> new RowGroup()), device, Change.NEW);
    }

    private void addRow(RowGroup rows, DeviceRecord device, Change change) {
        rows.rowCount++;
        rowCountByChange[change.ordinal()]++;
        if (change != Change.UNCHANGED) {
            rows.getEncoder().addRecord(device);
        }
    }
}

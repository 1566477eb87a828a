package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.CellIdentity;
import io.gridshed.migration.v4.proto.CenterLogV4.CellRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.Rollback;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The cell that serves each region, and the one counter from which all epochs are drawn. */
public final class CellTableV4 {
    private final Map<String, CellRecord> cells = new TreeMap<>();
    private long lastEpoch;

    CellTableV4() {}

    /** Returns the region's cell. Its {@code cell_id} is empty until it has been registered. */
    public CellRecord getCell(String region) {
        return cells.getOrDefault(region, CellRecord.getDefaultInstance());
    }

    Set<String> getRegions() {
        return cells.keySet();
    }

    boolean isCurrentCell(String region, String cellId) {
        return getCell(region).getCellId().equals(cellId);
    }

    /** Makes {@code cell} the one that serves its region, under a new epoch. */
    void assignCell(CellIdentity cell, boolean isRebuild) {
        putCell(CellRecord.newBuilder()
                .setRegion(cell.getRegion())
                .setCellId(cell.getCellId())
                .setInitialEpoch(drawEpoch())
                .setIsRebuild(isRebuild)
                .build());
    }

    void confirmLogIndex(String region, long logIndex) {
        CellRecord cell = getCell(region);
        putCell(cell.toBuilder()
                .setConfirmedLogIndex(Math.max(cell.getConfirmedLogIndex(), logIndex))
                .build());
    }

    /** The first rollback stays until the cell is replaced. */
    void recordRollback(String region, Rollback rollback) {
        if (getCell(region).getRollback() == Rollback.ROLLBACK_NONE) {
            putCell(getCell(region).toBuilder().setRollback(rollback).build());
        }
    }

    long drawEpoch() {
        return ++lastEpoch;
    }

    long getLastEpoch() {
        return lastEpoch;
    }

    void restoreLastEpoch(long epoch) {
        lastEpoch = epoch;
    }

    void putCell(CellRecord cell) {
        cells.put(cell.getRegion(), cell);
    }

    List<CellRecord> listCells() {
        return List.copyOf(cells.values());
    }
}

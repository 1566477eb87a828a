package io.gridshed.centerstate;

import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.Rollback;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The cell that serves each region, and the one counter from which all epochs are drawn. */
public final class CellTable {
    private final Map<String, CellRecord> cells = new TreeMap<>();
    private long lastEpoch;

    CellTable() {}

    /** Returns the region's cell. Its {@code cell_id} is empty until it has been registered. */
    public CellRecord getCell(String region) {
        return cells.getOrDefault(region, CellRecord.getDefaultInstance());
    }

    /** Returns the fence for a message to the region. Read it together with the message's content, under one lock. */
    public Fence getFence(String region) {
        return createFence(getCell(region));
    }

    /** Returns the change that gives {@code cell} its epoch. */
    public static RegistryChange createEpochChange(CellRecord cell) {
        return RegistryChange.newBuilder()
                .setCenterSequence(Outbox.SET_EPOCH_SEQUENCE)
                .setFence(createFence(cell))
                .setSetEpoch(SetEpoch.newBuilder()
                        .setCellId(cell.getCellId())
                        .setEpoch(cell.getInitialEpoch())
                        .setIsRebuild(cell.getIsRebuild()))
                .build();
    }

    private static Fence createFence(CellRecord cell) {
        return Fence.newBuilder()
                .setCellId(cell.getCellId())
                .setEpoch(Math.max(cell.getInitialEpoch(), cell.getRestoreEpoch()))
                .build();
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

    /** The first rollback stays until the cell is replaced, or for that of the center until its restore. */
    void recordRollback(String region, Rollback rollback) {
        if (getCell(region).getRollback() == Rollback.ROLLBACK_NONE) {
            putCell(getCell(region).toBuilder().setRollback(rollback).build());
        }
    }

    /** Returns whether a cell has shown a change that the center had lost. */
    public boolean hasCenterRollback() {
        return cells.values().stream().anyMatch(cell -> cell.getRollback() == Rollback.ROLLBACK_CENTER);
    }

    /** For a restore, which takes the lost changes from the cells. */
    void clearCenterRollback() {
        cells.replaceAll((_, cell) -> cell.getRollback() == Rollback.ROLLBACK_CENTER
                ? cell.toBuilder().clearRollback().build()
                : cell);
    }

    long drawEpoch() {
        return ++lastEpoch;
    }

    public long getLastEpoch() {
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

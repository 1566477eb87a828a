package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.registry.results.VersionNumbers;

/**
 * A cell's identity and its position in the log, in time and among the center's changes. The apply thread writes; any thread reads.
 *
 * <p>A cell has one identifier, under which its epochs and the center's sequence only rise. Only {@link #resetTime} lowers the logged time.
 */
final class HeaderStore {
    private volatile RegionHeader header = RegionHeader.getDefaultInstance();

    RegionHeader getHeader() {
        return header;
    }

    void restoreHeader(RegionHeader stored) {
        header = stored.toBuilder().clearFormatVersion().build();
    }

    void setAppliedIndex(long logIndex) {
        header = header.toBuilder().setAppliedIndex(logIndex).build();
    }

    void raiseTime(long timeMillis) {
        resetTime(Math.max(timeMillis, header.getLoggedTimeMillis()));
    }

    void resetTime(long timeMillis) {
        header = header.toBuilder().setLoggedTimeMillis(timeMillis).build();
    }

    /** Has no effect on a cell that has an identifier. */
    void initializeCellId(String cellId) {
        if (header.getCellId().isEmpty()) {
            header = header.toBuilder().setCellId(cellId).build();
        }
    }

    void raiseEpoch(long epoch) {
        header = header.toBuilder().setEpoch(Math.max(epoch, header.getEpoch())).build();
    }

    void raiseTopology(TopologyRecord topology) {
        if (topology.getVersion() > header.getTopology().getVersion()) {
            header = header.toBuilder().setTopology(topology).build();
        }
    }

    void raiseFenceEpoch(long epoch) {
        header = header.toBuilder()
                .setFenceEpoch(Math.max(epoch, header.getFenceEpoch()))
                .build();
    }

    void raiseCenterSequence(long sequence, boolean isGated) {
        header = header.toBuilder()
                .setLastCenterSequence(Math.max(sequence, header.getLastCenterSequence()))
                .setLastGatedSequence(isGated ? sequence : header.getLastGatedSequence())
                .build();
    }

    void setSendWindow(boolean isLong, long logIndex) {
        RegionHeader.Builder changed = header.toBuilder().setIsSendWindowLong(isLong);
        if (header.getIsSendWindowLong() && !isLong) {
            changed.setShortSendWindowLogIndex(logIndex);
        }
        header = changed.build();
    }

    /** Makes the state that of a new cell, which dispatches nothing until it has been rebuilt. */
    void clearIdentity() {
        header = header.toBuilder()
                .clearCellId()
                .clearEpoch()
                .clearLastCenterSequence()
                .clearFenceEpoch()
                .setIsRebuilding(true)
                .setIsRestored(true)
                .build();
    }

    /** The gap ends at {@link #closeLogGaps}. */
    void addLogGap(LogGap.Builder gap) {
        header = header.toBuilder().addLogGaps(gap).build();
    }

    void startRebuild() {
        header = header.toBuilder().setIsRebuilding(true).build();
    }

    void finishRebuild(FinishRebuild request) {
        header = header.toBuilder()
                .clearIsRebuilding()
                .clearIsRestored()
                .putAllListedResultVersions(request.getListedResultVersionsMap())
                .build();
    }

    /** Ends the open gaps at {@code timeMillis}. A cell that started empty has lost the whole log. */
    void closeLogGaps(long timeMillis) {
        RegionHeader.Builder changed = header.toBuilder();
        if (!header.getIsRestored()) {
            changed.addLogGaps(LogGap.getDefaultInstance());
        }
        for (LogGap.Builder gap : changed.getLogGapsBuilderList()) {
            if (gap.getEndMillis() == 0) {
                gap.setEndMillis(timeMillis);
            }
        }
        header = changed.build();
    }

    /** Makes the events that the cell has at {@code timeMillis} skip every version number that a lost log can have used. */
    void skipResultVersions(long timeMillis) {
        RegionHeader.Builder changed = header.toBuilder();
        changed.getEarlierResultsBuilder().setMinVersion(VersionNumbers.computeMinVersion(timeMillis));
        header = changed.build();
    }

    /** Makes an event that only the center knows skip them too. */
    void recordLostEvent(String eventId) {
        if (!header.getEarlierResults().containsListedPeriods(eventId)) {
            RegionHeader.Builder changed = header.toBuilder();
            changed.getEarlierResultsBuilder().putListedPeriods(eventId, TimePeriod.getDefaultInstance());
            header = changed.build();
        }
    }

    /** A restored event's own revisions lack the amends that were lost, and that its cancel now ignores. */
    void recordPlannedPeriod(EventSpec spec) {
        RegionHeader.Builder changed = header.toBuilder();
        changed.getEarlierResultsBuilder()
                .putPlannedPeriods(
                        spec.getEventId(),
                        TimePeriod.newBuilder()
                                .setStartMillis(spec.getStartMillis())
                                .setEndMillis(spec.getEndMillis())
                                .build());
        header = changed.build();
    }
}

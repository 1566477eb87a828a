package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.OwnershipHistory;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Each device's changes of region, from which a rebuilt cell learns when it owned the device. */
final class MoveHistoryV4 {
    /**
     * Oldest first. A move's destination is the source of the next, or else the device's present region. A removal and a
     * re-enrollment count as one move, also within a region.
     */
    private final Map<String, List<TransferRecord>> movesByDeviceId = new LinkedHashMap<>();

    /** @param releaseEpoch as in {@link OwnershipHistory} */
    static TransferRecord createMove(String deviceId, String source, long transferMillis, long releaseEpoch) {
        return TransferRecord.newBuilder()
                .setDevice(DeviceRecord.newBuilder().setDeviceId(deviceId))
                .setSourceRegion(source)
                .setTransferMillis(transferMillis)
                .setEpoch(releaseEpoch)
                .build();
    }

    List<TransferRecord> listMoves() {
        return movesByDeviceId.values().stream().flatMap(List::stream).toList();
    }

    List<TransferRecord> listLastMoves() {
        return movesByDeviceId.values().stream().map(List::getLast).toList();
    }

    boolean hasMoves(String deviceId) {
        return movesByDeviceId.containsKey(deviceId);
    }

    void appendMove(TransferRecord move) {
        getMoves(move).add(move);
    }

    /** Makes {@code move} the device's only one, as entries before format version 4 did. */
    void replaceMoves(TransferRecord move) {
        getMoves(move).clear();
        appendMove(move);
    }

    /**
     * Returns the periods in which {@code region} owned a device, without its record and destination.
     *
     * @param lastMoves follow the stored ones
     * @param owner the region after all moves, or the empty string
     */
    OwnershipHistory.Builder describeOwnership(
            String deviceId, String region, List<TransferRecord> lastMoves, String owner) {
        List<TransferRecord> moves = new ArrayList<>(movesByDeviceId.getOrDefault(deviceId, List.of()));
        moves.addAll(lastMoves);
        OwnershipHistory.Builder history = OwnershipHistory.newBuilder();
        long timeMillis = 0;
        for (int index = 0; index < moves.size(); index++) {
            TransferRecord move = moves.get(index);
            boolean isSource = move.getSourceRegion().equals(region);
            boolean isDestination = region.equals(
                    index + 1 < moves.size() ? moves.get(index + 1).getSourceRegion() : owner);
            // Two sites' clocks may differ.
            timeMillis = Math.max(timeMillis, move.getTransferMillis());
            if (index == 0) {
                history.setFirstMoveMillis(timeMillis).setIsFirstSource(isSource);
                if (isSource) {
                    history.addBoundaryMillis(0).addSourceRegions("");
                }
            }
            if (isSource && !isDestination) {
                history.addBoundaryMillis(timeMillis).setReleaseEpoch(move.getEpoch());
            } else if (isDestination && !isSource) {
                history.addBoundaryMillis(timeMillis).addSourceRegions(move.getSourceRegion());
            }
        }
        return history;
    }

    private List<TransferRecord> getMoves(TransferRecord move) {
        return movesByDeviceId.computeIfAbsent(move.getDevice().getDeviceId(), _ -> new ArrayList<>(1));
    }
}

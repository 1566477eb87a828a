package io.gridshed.server.registry;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.server.cell.proto.ListLocalActionsRequest;
import io.gridshed.server.cell.proto.ListLocalActionsResponse;
import java.util.List;

/** Cuts a region's audit log into responses of a bounded size. The devices of one record may exceed any message. */
public final class LocalActionPages {
    /** Without its devices, a record has at most a request body of 4 MB, and a response may have 64 MB. */
    private static final int MAX_RECORD_COUNT = 12;

    private LocalActionPages() {}

    public static ListLocalActionsResponse readPage(CellStateMachine state, ListLocalActionsRequest request) {
        ListLocalActionsResponse.Builder page = ListLocalActionsResponse.newBuilder()
                .setCellId(state.getHeader().getCellId())
                .setDeviceOffset(request.getDeviceOffset());
        int offset = request.getDeviceOffset();
        int remainingCount = request.getMaxDeviceCount() == 0 ? Integer.MAX_VALUE : request.getMaxDeviceCount();
        for (LocalAuditRecord record : state.getAuditRecords(request.getAfterSequence(), MAX_RECORD_COUNT)) {
            List<String> deviceIds = record.getDeviceIdsList()
                    .subList(Math.min(offset, record.getDeviceIdsCount()), record.getDeviceIdsCount());
            page.addRecords(record.toBuilder()
                    .clearDeviceIds()
                    .addAllDeviceIds(deviceIds.subList(0, Math.min(remainingCount, deviceIds.size()))));
            if (deviceIds.size() > remainingCount) {
                return page.setHasMoreDevices(true).build();
            }
            remainingCount -= deviceIds.size();
            offset = 0;
        }
        return page.build();
    }
}

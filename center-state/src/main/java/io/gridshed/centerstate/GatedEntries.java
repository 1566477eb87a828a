package io.gridshed.centerstate;

import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OperatorRequestOrBuilder;

/**
 * Selects the center's entries that nobody may learn of before they are archived, because {@link CenterRecovery} could not
 * merge them from the cells: imports, moves, keys, programs, tokens, epochs, results and payments.
 */
public final class GatedEntries {
    private GatedEntries() {}

    /** A new kind of operation is gated unless it is listed here. */
    public static boolean isGatedRequest(OperatorRequestOrBuilder request) {
        return switch (request.getOperationCase()) {
            case REFUSAL,
                    CREATE_EVENT,
                    AMEND_EVENT,
                    CANCEL_EVENTS,
                    REJECT_APPROVAL_ID,
                    ADD_RESTRICTION,
                    REMOVE_RESTRICTION_ID,
                    REVOKE_TOKEN_ID,
                    OPERATION_NOT_SET -> false;
            default -> true;
        };
    }

    static boolean isGatedEntry(CenterEntry entry) {
        return switch (entry.getContentCase()) {
            case REQUEST -> isGatedRequest(entry.getRequest());
            case REQUEST_BATCH ->
                entry.getRequestBatch().getRequestsList().stream().anyMatch(GatedEntries::isGatedRequest);
            case FEED_ENTRY -> false;
            case RUN_STEP -> entry.getRunStep().hasFinish();
            case ITEM_DELIVERED -> entry.getItemDelivered().getTransferRecordsCount() > 0;
            case EVENT_DELIVERED, REBALANCE_SHARES, MERGE_LOCAL_ACTION, RECORD_ROLLBACK, EVENTS_FINISHED -> false;
            default -> true;
        };
    }
}

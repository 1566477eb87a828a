package io.gridshed.center.log;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.OperatorRequest;
import java.util.function.Predicate;

/**
 * Selects the center's entries that nobody may learn of before they are archived, because a restore could not merge them from
 * the cells: imports, moves, keys, programs, tokens, epochs and results. Only the apply thread uses an instance.
 */
public final class GatedEntries implements Predicate<byte[]> {
    private final CenterStateMachine stateMachine;
    private long lastEpoch;

    public GatedEntries(CenterStateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    public static boolean isGatedRequest(OperatorRequest request) {
        return request.hasReleaseDevices()
                || request.hasRotateKeys()
                || request.hasPutProgram()
                || request.hasUpdateProgram()
                || request.hasIssueToken()
                || request.hasRebuildCell();
    }

    /** @param content has just been applied */
    @Override
    public boolean test(byte[] content) {
        long previousEpoch = lastEpoch;
        lastEpoch = stateMachine.readState(state -> state.getCells().getLastEpoch());
        CenterEntry entry = parseMessage(CenterEntry.parser(), content, "The center entry");
        return (entry.hasItemDelivered()
                        && (lastEpoch != previousEpoch
                                || entry.getItemDelivered().getTransferRecordsCount() > 0))
                || entry.hasImportDevices()
                || entry.hasResultVersion()
                || entry.hasRegisterCell()
                || isGatedRequest(entry.getRequest())
                || entry.getRequestBatch().getRequestsList().stream().anyMatch(GatedEntries::isGatedRequest);
    }
}

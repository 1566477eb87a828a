package io.gridshed.cellstate.selection;

import io.gridshed.proto.cell.RoundEntry;

/** This node derives other sets from a compact round than its proposer planned, so the state of one of them is wrong. */
public final class RoundMismatchException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final int derivedChecksum;

    RoundMismatchException(RoundEntry compact, int derivedChecksum) {
        super("Round " + (compact.getPreviousRoundNumber() + 1) + " of event_id=" + compact.getEventId()
                + " has checksum=" + compact.getDerivation().getChecksum() + ", but this node derives "
                + derivedChecksum + " from table_log_index="
                + compact.getDerivation().getTableLogIndex()
                + ". Its state differs from the proposer's: see \"A node stops at a round's checksum\" in"
                + " docs/tasks/runbooks.md");
        this.derivedChecksum = derivedChecksum;
    }

    public int getDerivedChecksum() {
        return derivedChecksum;
    }
}

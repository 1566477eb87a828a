package io.gridshed.cellstate;

import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;

/** The sequence number and time of the entry that is being applied. */
record EntryContext(long epoch, long logIndex, long timeMillis) {
    EntryContext withEpoch(long newEpoch) {
        return new EntryContext(newEpoch, logIndex, timeMillis);
    }

    /** Starts a shadow that is a new command of this entry. */
    Shadow.Builder createShadow(ShadowKind kind) {
        return numberAsCommand(Shadow.newBuilder().setKind(kind));
    }

    Shadow.Builder numberAsCommand(Shadow.Builder shadow) {
        return numberAsRenewal(shadow).setCommandIndex(logIndex);
    }

    Shadow.Builder numberAsRenewal(Shadow.Builder shadow) {
        return shadow.setEpoch(epoch).setIndex(logIndex);
    }

    ControlResult.Builder createResult() {
        return ControlResult.newBuilder().setLogIndex(logIndex);
    }

    ControlResult createRejection(Rejection rejection, String detail) {
        return createResult().setRejection(rejection).setDetail(detail).build();
    }
}

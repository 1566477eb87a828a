package io.gridshed.core.region;

import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.Shadow;
import io.gridshed.core.region.proto.ShadowKind;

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

package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;

/** The sequence number, time and format version of the entry that is being applied. */
record EntryContextV4(long epoch, long logIndex, long timeMillis, int formatVersion) {
    EntryContextV4 withEpoch(long newEpoch) {
        return new EntryContextV4(newEpoch, logIndex, timeMillis, formatVersion);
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

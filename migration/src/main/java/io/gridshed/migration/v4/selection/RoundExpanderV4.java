package io.gridshed.migration.v4.selection;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.ControlLogV4.Derivation;
import io.gridshed.migration.v4.proto.ControlLogV4.DevicePool;
import io.gridshed.migration.v4.proto.ControlLogV4.OrderRange;
import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.SurveyDerivation;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Restores the round that {@link RoundCompactor} was given. It is a pure function of the entry and its basis. */
public final class RoundExpanderV4 {
    private final RoundBasisV4 basis;
    private final Derivation derivation;
    private final StratumCodesV4 codes;
    private final RoundChecksumV4 checksum = new RoundChecksumV4();

    private RoundExpanderV4(RoundBasisV4 basis, RoundEntry compact) {
        this.basis = basis;
        derivation = compact.getDerivation();
        codes = basis.decodeStrata(compact.hasDesign());
    }

    /**
     * Returns {@code compact} with every set listed.
     *
     * @throws IllegalArgumentException if the entry is malformed
     * @throws RoundMismatchExceptionV4 if this node derives other sets than the proposer did. Applying its own sets or
     *     rejecting the round could both give a device's sequence number a second meaning.
     */
    public static RoundEntry expandRound(RoundBasisV4 basis, RoundEntry compact) {
        int hashVersion = compact.getDerivation().getHashVersion();
        checkState(
                hashVersion == KeyedOrderV4.HASH_VERSION,
                "A round has hash_version=%s, but this release has version %s. Install the release that wrote it",
                hashVersion,
                KeyedOrderV4.HASH_VERSION);
        return new RoundExpanderV4(basis, compact).createEntry(compact);
    }

    private RoundEntry createEntry(RoundEntry compact) {
        RoundEntry.Builder round = compact.toBuilder().clearDerivation();
        if (compact.hasDesign()) {
            round.setDesign(expandSurvey(compact.getDesign()));
        } else if (compact.hasLateDesign()) {
            round.setLateDesign(expandSurvey(compact.getLateDesign()));
        }
        EventDesign design = EventDesignsV4.applyRound(basis.design(), round, 0);
        HoldoutV4 holdout = HoldoutV4.fromDesign(design);
        RoaringBitmap added = BitmapsV4.decodeBitmap(compact.getAddedDevices());
        RoaringBitmap released = BitmapsV4.decodeBitmap(compact.getReleasedDevices());
        for (OrderRange range : derivation.getRangesList()) {
            RoaringBitmap devices = range.getPool() == DevicePool.DEVICE_POOL_ASSIGNED ? released : added;
            devices.xor(codes.findBelow(
                    basis.findPool(range.getPool(), codes.getCandidates(), holdout),
                    KeyedOrderV4.fromOrderKey(design.getOrderKey()),
                    range.getBoundariesList()));
        }
        int derivedChecksum = checksum.computeValue(added, released);
        if (derivedChecksum != derivation.getChecksum()) {
            throw new RoundMismatchExceptionV4(compact, derivedChecksum);
        }
        return round.setAddedDevices(BitmapsV4.encodeBitmap(added))
                .setReleasedDevices(BitmapsV4.encodeBitmap(released))
                .build();
    }

    private EventDesign expandSurvey(EventDesign compact) {
        SurveyDerivation description = derivation.getSurvey();
        RoaringBitmap surveyed = description.hasListedCandidates()
                ? BitmapsV4.decodeBitmap(description.getListedCandidates())
                : RoaringBitmap.xor(
                        basis.findNewCandidates(codes), BitmapsV4.decodeBitmap(description.getCandidateCorrections()));
        List<RoaringBitmap> planes = StratumCodesV4.derivePlanes(basis.table(), compact.getStrataList(), surveyed);
        checkArgument(
                compact.getStratumBitPlanesCount() == planes.size(),
                "stratum_bit_planes has %s elements; expected %s",
                compact.getStratumBitPlanesCount(),
                planes.size());
        EventDesign.Builder survey = compact.toBuilder();
        for (int bit = 0; bit < planes.size(); bit++) {
            planes.get(bit).xor(BitmapsV4.decodeBitmap(compact.getStratumBitPlanes(bit)));
            survey.setStratumBitPlanes(bit, BitmapsV4.encodeBitmap(planes.get(bit)));
        }
        codes.addSurvey(planes, compact.getStrataCount());

        var order = new KeyedOrderV4(compact.getHoldout().getKey());
        RoaringBitmap minimum =
                codes.findBelow(basis.findUnused(surveyed), order, description.getMinimumHoldoutBoundariesList());
        HoldoutV4 holdout = HoldoutV4.fromDesign(compact)
                .toggleDevices(
                        minimum, codes.findBelow(minimum, order, description.getEmergencyHoldoutBoundariesList()));
        checksum.addSurvey(planes, holdout);
        return survey.setHoldout(holdout.toDesign(order.key())).build();
    }
}

package io.gridshed.cellstate.selection;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.gridshed.proto.cell.Derivation;
import io.gridshed.proto.cell.DevicePool;
import io.gridshed.proto.cell.OrderRange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SurveyDerivation;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Restores the round that {@link RoundCompactor} was given. It is a pure function of the entry and its basis. */
public final class RoundExpander {
    private final RoundBasis basis;
    private final Derivation derivation;
    private final StratumCodes codes;
    private final RoundChecksum checksum = new RoundChecksum();

    private RoundExpander(RoundBasis basis, RoundEntry compact) {
        this.basis = basis;
        derivation = compact.getDerivation();
        codes = basis.decodeStrata(compact.hasDesign());
    }

    /**
     * Returns {@code compact} with every set listed.
     *
     * @throws IllegalArgumentException if the entry is malformed
     * @throws RoundMismatchException if this node derives other sets than the proposer did. Applying its own sets or
     *     rejecting the round could both give a device's sequence number a second meaning.
     */
    public static RoundEntry expandRound(RoundBasis basis, RoundEntry compact) {
        int hashVersion = compact.getDerivation().getHashVersion();
        checkState(
                hashVersion == KeyedOrder.HASH_VERSION,
                "A round has hash_version=%s, but this release has version %s. Install the release that wrote it",
                hashVersion,
                KeyedOrder.HASH_VERSION);
        return new RoundExpander(basis, compact).createEntry(compact);
    }

    private RoundEntry createEntry(RoundEntry compact) {
        RoundEntry.Builder round = compact.toBuilder().clearDerivation();
        if (compact.hasDesign()) {
            round.setDesign(expandSurvey(compact.getDesign()));
        } else if (compact.hasLateDesign()) {
            round.setLateDesign(expandSurvey(compact.getLateDesign()));
        }
        EventDesign design = EventDesigns.applyRound(basis.design(), round, 0);
        Holdout holdout = Holdout.fromDesign(design);
        RoaringBitmap added = Bitmaps.decodeBitmap(compact.getAddedDevices());
        RoaringBitmap released = Bitmaps.decodeBitmap(compact.getReleasedDevices());
        for (OrderRange range : derivation.getRangesList()) {
            RoaringBitmap devices = range.getPool() == DevicePool.DEVICE_POOL_ASSIGNED ? released : added;
            devices.xor(codes.findBelow(
                    basis.findPool(range.getPool(), codes.getCandidates(), holdout),
                    CommittedOrder.fromOrderKey(design.getOrderKey(), basis.table()),
                    range.getBoundariesList()));
        }
        int derivedChecksum = checksum.computeValue(added, released);
        if (derivedChecksum != derivation.getChecksum()) {
            throw new RoundMismatchException(compact, derivedChecksum);
        }
        return round.setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .build();
    }

    private EventDesign expandSurvey(EventDesign compact) {
        SurveyDerivation description = derivation.getSurvey();
        RoaringBitmap surveyed = description.hasListedCandidates()
                ? Bitmaps.decodeBitmap(description.getListedCandidates())
                : RoaringBitmap.xor(
                        basis.findNewCandidates(codes), Bitmaps.decodeBitmap(description.getCandidateCorrections()));
        List<RoaringBitmap> planes = StratumCodes.derivePlanes(basis.table(), compact.getStrataList(), surveyed);
        checkArgument(
                compact.getStratumBitPlanesCount() == planes.size(),
                "stratum_bit_planes has %s elements; expected %s",
                compact.getStratumBitPlanesCount(),
                planes.size());
        EventDesign.Builder survey = compact.toBuilder();
        for (int bit = 0; bit < planes.size(); bit++) {
            planes.get(bit).xor(Bitmaps.decodeBitmap(compact.getStratumBitPlanes(bit)));
            survey.setStratumBitPlanes(bit, Bitmaps.encodeBitmap(planes.get(bit)));
        }
        codes.addSurvey(planes, compact.getStrataCount());

        var order = new CommittedOrder(compact.getHoldout().getKey(), basis.table());
        RoaringBitmap minimum =
                codes.findBelow(basis.findUnused(surveyed), order, description.getMinimumHoldoutBoundariesList());
        Holdout holdout = Holdout.fromDesign(compact)
                .toggleDevices(
                        minimum, codes.findBelow(minimum, order, description.getEmergencyHoldoutBoundariesList()));
        checksum.addSurvey(planes, holdout);
        return survey.setHoldout(holdout.toDesign(order.key())).build();
    }
}

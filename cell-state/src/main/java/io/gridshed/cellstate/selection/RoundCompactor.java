package io.gridshed.cellstate.selection;

import com.google.protobuf.ByteString;
import io.gridshed.cellstate.selection.BoundaryFitter.Fit;
import io.gridshed.proto.cell.Derivation;
import io.gridshed.proto.cell.DevicePool;
import io.gridshed.proto.cell.OrderRange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SurveyDerivation;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Rewrites a planned round as boundaries along its keyed orders, and lists only the devices that those get wrong.
 * {@link RoundExpander} restores exactly the planned sets, however old the candidate table is.
 */
public final class RoundCompactor {
    private static final List<DevicePool> ADDITION_POOLS = List.of(
            DevicePool.DEVICE_POOL_UNUSED,
            DevicePool.DEVICE_POOL_ASSIGNED_TO_OTHERS,
            DevicePool.DEVICE_POOL_RELEASED_BY_OTHERS,
            DevicePool.DEVICE_POOL_RELEASED,
            DevicePool.DEVICE_POOL_RESERVE);

    /** Expansion visits the whole region, so it pays only above one listed byte per this many devices. */
    private static final int DEVICES_PER_LISTED_BYTE = 64;

    private static final int MAX_LISTED_BYTES = 32 * 1024;

    private final RoundBasis basis;
    private final StratumCodes codes;
    private final RoundChecksum checksum = new RoundChecksum();
    private final Derivation.Builder derivation = Derivation.newBuilder();

    private RoundCompactor(RoundBasis basis, RoundEntry planned) {
        this.basis = basis;
        codes = basis.decodeStrata(planned.hasDesign());
    }

    /** Returns the compact form of {@code planned}, or {@code planned} itself if it lists few devices. */
    public static RoundEntry compactRound(RoundBasis basis, RoundEntry planned) {
        int listedBytes = planned.getDesign().getSerializedSize()
                + planned.getLateDesign().getSerializedSize()
                + planned.getAddedDevices().size()
                + planned.getReleasedDevices().size();
        if (listedBytes <= Math.min(MAX_LISTED_BYTES, basis.table().getDeviceCount() / DEVICES_PER_LISTED_BYTE)) {
            return planned;
        }
        return new RoundCompactor(basis, planned).createEntry(planned);
    }

    private RoundEntry createEntry(RoundEntry planned) {
        RoundEntry.Builder compact = planned.toBuilder();
        if (planned.hasDesign()) {
            compact.setDesign(compactSurvey(planned.getDesign()));
        } else if (planned.hasLateDesign()) {
            compact.setLateDesign(compactSurvey(planned.getLateDesign()));
        }
        EventDesign design = EventDesigns.applyRound(basis.design(), planned, 0);
        RoaringBitmap added = Bitmaps.decodeBitmap(planned.getAddedDevices());
        RoaringBitmap released = Bitmaps.decodeBitmap(planned.getReleasedDevices());
        return compact.setAddedDevices(compactDevices(design, added, ADDITION_POOLS))
                .setReleasedDevices(compactDevices(design, released, List.of(DevicePool.DEVICE_POOL_ASSIGNED)))
                .setDerivation(derivation
                        .setHashVersion(KeyedOrder.HASH_VERSION)
                        .setTableLogIndex(basis.table().logIndex())
                        .setChecksum(checksum.computeValue(added, released)))
                .build();
    }

    /** Describes {@code survey} in the derivation, and returns it with corrections instead of its bitmaps. */
    private EventDesign compactSurvey(EventDesign survey) {
        List<RoaringBitmap> planes = Bitmaps.decodeBitmaps(survey.getStratumBitPlanesList());
        RoaringBitmap surveyed = RoaringBitmap.or(planes.iterator());
        RoaringBitmap corrections = RoaringBitmap.xor(basis.findNewCandidates(codes), surveyed);
        SurveyDerivation.Builder description = derivation.getSurveyBuilder();
        if (corrections.serializedSizeInBytes() <= surveyed.serializedSizeInBytes()) {
            description.setCandidateCorrections(Bitmaps.encodeBitmap(corrections));
        } else {
            description.setListedCandidates(Bitmaps.encodeBitmap(surveyed));
        }
        EventDesign.Builder compact = survey.toBuilder();
        List<RoaringBitmap> derivedPlanes = StratumCodes.derivePlanes(basis.table(), survey.getStrataList(), surveyed);
        for (int bit = 0; bit < planes.size(); bit++) {
            compact.setStratumBitPlanes(
                    bit, Bitmaps.encodeBitmap(RoaringBitmap.xor(derivedPlanes.get(bit), planes.get(bit))));
        }
        codes.addSurvey(planes, survey.getStrataCount());

        Holdout holdout = Holdout.fromDesign(survey);
        var order = new CommittedOrder(survey.getHoldout().getKey(), basis.table());
        Fit minimum = BoundaryFitter.fitBoundaries(codes, order, basis.findUnused(surveyed), holdout.minimumDevices());
        Fit emergency = BoundaryFitter.fitBoundaries(codes, order, minimum.devices(), holdout.emergencyDevices());
        description
                .addAllMinimumHoldoutBoundaries(minimum.boundaries())
                .addAllEmergencyHoldoutBoundaries(emergency.boundaries());
        checksum.addSurvey(planes, holdout);
        return compact.setHoldout(holdout.toggleDevices(minimum.devices(), emergency.devices())
                        .toDesign(order.key()))
                .build();
    }

    /** Adds a range to the derivation for each pool that has some of {@code devices}, and returns the corrections. */
    private ByteString compactDevices(EventDesign design, RoaringBitmap devices, List<DevicePool> pools) {
        RoaringBitmap corrections = devices.clone();
        Holdout holdout = Holdout.fromDesign(design);
        for (DevicePool pool : pools) {
            if (corrections.isEmpty()) {
                break;
            }
            Fit fit = BoundaryFitter.fitBoundaries(
                    codes,
                    CommittedOrder.fromOrderKey(design.getOrderKey(), basis.table()),
                    basis.findPool(pool, codes.getCandidates(), holdout),
                    devices);
            if (!fit.devices().isEmpty()) {
                derivation.addRanges(OrderRange.newBuilder().setPool(pool).addAllBoundaries(fit.boundaries()));
                corrections.xor(fit.devices());
            }
        }
        return Bitmaps.encodeBitmap(corrections);
    }
}

package io.gridshed.cellstate.selection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** An entry that a correct replica cannot expand would stop its whole cell. */
class RoundExpansionTest {
    private static final int STRATUM_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private int deviceCount;

    @Test
    void restoresAnyPlanOnAReplicaWhoseBitmapsHaveOtherContainers() {
        for (int trial = 0; trial < 60; trial++) {
            deviceCount = 1 + random.nextInt(trial % 2 == 0 ? 300 : 3 * CandidateTable.BLOCK_SIZE);
            List<RoaringBitmap> sets =
                    Stream.generate(this::drawDevices).limit(9).toList();
            ByteString cells = drawCells();
            RoaringBitmap surveyed = drawDevices();
            EventDesign design = drawSurvey(surveyed);
            RoundEntry.Builder planned = RoundEntry.newBuilder()
                    .setAddedDevices(Bitmaps.encodeBitmap(
                            drawPrefix(KeyedOrder.fromOrderKey(0, IntUnaryOperator.identity()), drawDevices())))
                    .setReleasedDevices(Bitmaps.encodeBitmap(drawDevices()));
            if (trial % 3 == 0) {
                planned.setDesign(design);
            } else if (trial % 3 == 1) {
                planned.setLateDesign(drawSurvey(RoaringBitmap.andNot(drawDevices(), surveyed)));
            }

            RoundEntry compact = RoundCompactor.compactRound(
                    createBasis(sets, cells, design, RoundExpansionTest::copyWithRuns), planned.build());

            if (compact.hasDerivation()) {
                RoundEntry expanded = RoundExpander.expandRound(
                        createBasis(sets, cells, design, RoundExpansionTest::copyWithoutRuns), compact);
                assertThat(listSets(expanded)).as("trial=%s", trial).isEqualTo(listSets(planned.build()));
            } else {
                assertThat(compact.getSerializedSize()).isLessThan(CandidateTable.BLOCK_SIZE / 32);
            }
        }
    }

    /** Logged rounds hold this value, so no release or library may change it. */
    @Test
    void keepsTheChecksumOfHashVersion1() {
        assertThat(new RoundChecksum()
                        .computeValue(RoaringBitmap.bitmapOfRange(60_000, 70_000), RoaringBitmap.bitmapOf(1, 200_000)))
                .isEqualTo(0x60338cc9);
    }

    private static RoundBasis createBasis(
            List<RoaringBitmap> originals, ByteString cells, EventDesign design, UnaryOperator<RoaringBitmap> copySet) {
        List<RoaringBitmap> sets = originals.stream().map(copySet).toList();
        var presence = new Presence(sets.get(5), sets.get(6), Presence.NONE.power());
        return new RoundBasis(
                new CandidateTable(1, presence, DeviceSets.fromList(sets), ImmutableList.of(cells), ImmutableList.of()),
                design,
                sets.get(7),
                sets.get(8));
    }

    private static RoaringBitmap copyWithRuns(RoaringBitmap devices) {
        RoaringBitmap copy = devices.clone();
        copy.runOptimize();
        return copy;
    }

    private static RoaringBitmap copyWithoutRuns(RoaringBitmap devices) {
        return RoaringBitmap.bitmapOf(devices.toArray());
    }

    /** Returns ranges that are empty, sparse, dense or full. */
    private RoaringBitmap drawDevices() {
        var devices = new RoaringBitmap();
        for (int index = 0; index < deviceCount; ) {
            double density = List.of(0.0, 0.01, 0.5, 0.99, 1.0).get(random.nextInt(5));
            for (int endIndex = random.nextInt(index, deviceCount) + 1; index < endIndex; index++) {
                if (random.nextDouble() < density) {
                    devices.add(index);
                }
            }
        }
        return devices;
    }

    private RoaringBitmap drawPrefix(KeyedOrder order, RoaringBitmap devices) {
        return order.takeFirst(devices, random.nextInt(devices.getCardinality() + 1));
    }

    private ByteString drawCells() {
        var cells = new byte[Math.min(deviceCount, CandidateTable.BLOCK_SIZE) * Character.BYTES];
        for (int offset = 0; offset < cells.length; offset += Character.BYTES) {
            cells[offset] = (byte) random.nextInt(STRATUM_COUNT + 1);
        }
        return ByteString.copyFrom(cells);
    }

    private EventDesign drawSurvey(RoaringBitmap surveyed) {
        var order = new KeyedOrder(random.nextLong(), IntUnaryOperator.identity());
        RoaringBitmap holdout = drawPrefix(order, surveyed);
        RoaringBitmap lowPlane = RoaringBitmap.and(surveyed, drawDevices());
        EventDesign.Builder survey = EventDesign.newBuilder()
                .addStratumBitPlanes(Bitmaps.encodeBitmap(lowPlane))
                .addStratumBitPlanes(Bitmaps.encodeBitmap(
                        RoaringBitmap.andNot(surveyed, RoaringBitmap.and(lowPlane, drawDevices()))))
                .setHoldout(new Holdout(holdout, drawPrefix(order, holdout)).toDesign(order.key()));
        for (int cell = 0; cell < STRATUM_COUNT; cell++) {
            survey.addStrata(StratumDesign.newBuilder().setFirstCell(cell).setLastCell(cell));
        }
        return survey.build();
    }

    private static List<RoaringBitmap> listSets(RoundEntry round) {
        List<ByteString> sets = new ArrayList<>(List.of(round.getAddedDevices(), round.getReleasedDevices()));
        for (EventDesign survey : List.of(round.getDesign(), round.getLateDesign())) {
            sets.addAll(survey.getStratumBitPlanesList());
            sets.add(survey.getHoldout().getMinimumDevices());
            sets.add(survey.getHoldout().getEmergencyDevices());
        }
        return Bitmaps.decodeBitmaps(sets);
    }
}

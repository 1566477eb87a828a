package io.gridshed.cellstate.selection;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.LateSurvey;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.device.SharedHomes;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates of an event by stratum, decoded from its design. Devices are drawn by block: the strata of shared homes that have
 * the same levels are one, and any other stratum is its own. Thread-safe; the bitmaps must not be modified.
 */
public final class Strata {
    /** Below this many candidates, intersecting a set with each stratum takes less time than building the codes. */
    private static final int MIN_CODED_COUNT = 50_000;

    private final Supplier<StratumCodes> codes;
    private final EventDesign design;
    private final RoaringBitmap candidates = new RoaringBitmap();
    private final List<RoaringBitmap> members = new ArrayList<>();
    private final List<IntList> blockStrata = new ArrayList<>();
    private final List<RoaringBitmap> blockMembers = new ArrayList<>();
    private final IntList blockIndexes = new IntArrayList();
    private final Map<LevelRange, Integer> homeBlockIndexes = new LinkedHashMap<>();
    private final LongList surveyMillis = new LongArrayList();

    private volatile @Nullable IntUnaryOperator rankKeys;

    private Strata(EventDesign design, UnaryOperator<RoaringBitmap> filterDevices) {
        this.design = design;
        codes = Suppliers.memoize(() -> StratumCodes.fromDesign(design));
        long timeMillis = design.getSurveyMillis();
        List<ByteString> planes = design.getStratumBitPlanesList();
        for (LateSurvey next : design.getLateSurveysList()) {
            decodeSurvey(planes, filterDevices, next.getFirstStratumIndex() - members.size(), timeMillis);
            timeMillis = next.getSurveyMillis();
            planes = next.getStratumBitPlanesList();
        }
        decodeSurvey(planes, filterDevices, design.getStrataCount() - members.size(), timeMillis);
        for (int i = 0; i < members.size(); i++) {
            int block = isOfSharedHomes(i)
                    ? homeBlockIndexes.computeIfAbsent(
                            LevelRange.fromStratum(design.getStrata(i)), _ -> blockStrata.size())
                    : blockStrata.size();
            if (block == blockStrata.size()) {
                blockStrata.add(new IntArrayList());
                blockMembers.add(members.get(i));
            } else {
                blockMembers.set(block, RoaringBitmap.or(blockMembers.get(block), members.get(i)));
            }
            blockStrata.get(block).add(i);
            blockIndexes.add(block);
        }
    }

    public static Strata fromDesign(EventDesign design) {
        return new Strata(design, UnaryOperator.identity());
    }

    /** Returns the strata with only those members that are among {@code devices}. */
    public static Strata fromDesign(EventDesign design, RoaringBitmap devices) {
        return new Strata(design, plane -> RoaringBitmap.and(plane, devices));
    }

    public int getStratumCount() {
        return members.size();
    }

    /** Returns the members of all strata. */
    public RoaringBitmap getCandidates() {
        return candidates;
    }

    public RoaringBitmap getMembers(int stratumIndex) {
        return members.get(stratumIndex);
    }

    public OptionalInt findStratum(int deviceIndex) {
        return IntStream.range(0, members.size())
                .filter(i -> members.get(i).contains(deviceIndex))
                .findFirst();
    }

    /** Returns the members' rank keys. The first call, which a survey makes, copies them if they are many, to speed up the rounds. */
    public IntUnaryOperator getRankKeys(RandomizationUnits units) {
        IntUnaryOperator keys = rankKeys;
        if (keys == null) {
            keys = candidates.cardinalityExceeds(MIN_CODED_COUNT)
                    ? RankKeys.copyKeys(candidates, units)
                    : units::getRankKey;
            rankKeys = keys;
        }
        return keys;
    }

    public int getBlockCount() {
        return blockStrata.size();
    }

    public int getBlockIndex(int stratumIndex) {
        return blockIndexes.getInt(stratumIndex);
    }

    public IntStream streamBlockStrata(int blockIndex) {
        return blockStrata.get(blockIndex).intStream();
    }

    public RoaringBitmap getBlockMembers(int blockIndex) {
        return blockMembers.get(blockIndex);
    }

    /** Returns whether the event draws homes. The events of releases up to f5ea7f3c drew each device by itself. */
    public boolean hasSharedHomes() {
        return !homeBlockIndexes.isEmpty();
    }

    public boolean isOfSharedHomes(int stratumIndex) {
        return design.getStrata(stratumIndex).getFirstCell() >= SurveyCells.FIRST_HOME_CELL;
    }

    public List<LevelRange> listHomeBlocks() {
        return List.copyOf(homeBlockIndexes.keySet());
    }

    /** Returns a test of whether a device's home is treated. Such a device is no control, even if it was never selected. */
    public IntPredicate createTreatedHomeFilter(SharedHomes homes, RoaringBitmap selected) {
        return hasSharedHomes() ? homes.createMemberFilter(selected) : _ -> false;
    }

    /**
     * Returns how many of a sparse set of {@code devices} are in each stratum. Intersecting two sparse bitmaps merges
     * their arrays, so with many strata it is faster to look up each device.
     */
    public int[] countMembers(RoaringBitmap devices) {
        return candidates.getCardinality() >= MIN_CODED_COUNT && members.size() <= StratumCodes.MAX_STRATUM_COUNT
                ? codes.get().countMembers(RoaringBitmap.and(devices, candidates))
                : members.stream()
                        .mapToInt(stratum -> RoaringBitmap.andCardinality(stratum, devices))
                        .toArray();
    }

    /** Returns when the stratum's members were surveyed. An event that had finished by then affects both arms alike. */
    public long getSurveyMillis(int stratumIndex) {
        return surveyMillis.getLong(stratumIndex);
    }

    /** Returns whether the stratum joined after the first selection. It is then measured from its survey on. */
    public boolean isLate(int stratumIndex) {
        return design.getLateSurveysCount() > 0
                && stratumIndex >= design.getLateSurveys(0).getFirstStratumIndex();
    }

    public Telemetry getTelemetry(int stratumIndex) {
        return SurveyCells.getTelemetry(
                SurveyCells.getClassIndex(design.getStrata(stratumIndex).getFirstCell()));
    }

    /** See {@link SurveyCells#isEstimated}. */
    public boolean isEstimated(int stratumIndex) {
        return design.getStrata(stratumIndex).getIsEstimated();
    }

    /** Returns a new bitmap of the candidates that only an emergency may select. */
    public RoaringBitmap getMinimumHoldout() {
        return Holdout.fromDesign(design).minimumDevices();
    }

    public boolean isRecentlyUsed(int stratumIndex) {
        return design.getStrata(stratumIndex).getIsRecentlyUsed();
    }

    public DeviceType getDeviceType(int stratumIndex) {
        return DeviceType.valueOf(design.getStrata(stratumIndex).getDeviceType());
    }

    /** Returns the types that have a stratum. */
    public List<DeviceType> listDeviceTypes() {
        return DeviceType.ALL.stream()
                .filter(type -> streamStrata(type).findAny().isPresent())
                .toList();
    }

    /** Returns the indexes of the strata of {@code type}. */
    public IntStream streamStrata(DeviceType type) {
        return IntStream.range(0, members.size()).filter(i -> getDeviceType(i) == type);
    }

    /** Returns the rated power of {@code getDeviceCount} average members from each stratum of {@code type}. */
    public double sumRatedWatts(DeviceType type, IntUnaryOperator getDeviceCount) {
        return streamStrata(type)
                .mapToDouble(
                        i -> getDeviceCount.applyAsInt(i) * design.getStrata(i).getRatedWatts())
                .sum();
    }

    /** Returns the controllable power of all members of a stratum at its survey. */
    public double getSurveyedWatts(int stratumIndex) {
        return members.get(stratumIndex).getCardinality()
                * design.getStrata(stratumIndex).getControllableWatts();
    }

    /** Returns that power for {@code type}, relative to the rated power. */
    public double getSurveyedLoadRatio(DeviceType type) {
        return streamStrata(type).mapToDouble(this::getSurveyedWatts).sum()
                / Math.max(1, sumRatedWatts(type, i -> members.get(i).getCardinality()));
    }

    private void decodeSurvey(
            List<ByteString> encodedPlanes,
            UnaryOperator<RoaringBitmap> filterDevices,
            int stratumCount,
            long timeMillis) {
        List<RoaringBitmap> planes = Bitmaps.decodeBitmaps(encodedPlanes);
        RoaringBitmap surveyed = filterDevices.apply(RoaringBitmap.or(planes.iterator()));
        candidates.or(surveyed);
        // After each plane, element i has the devices whose code ends in the bits of i.
        List<RoaringBitmap> devicesByCode = List.of(surveyed);
        for (RoaringBitmap plane : planes) {
            List<RoaringBitmap> divided = new ArrayList<>();
            devicesByCode.forEach(devices -> divided.add(RoaringBitmap.andNot(devices, plane)));
            devicesByCode.forEach(devices -> divided.add(RoaringBitmap.and(devices, plane)));
            devicesByCode = divided;
        }
        for (int code = 1; code <= stratumCount; code++) {
            members.add(devicesByCode.get(code % devicesByCode.size()));
            surveyMillis.add(timeMillis);
        }
    }
}

package io.gridshed.core.region;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.Shadow;
import io.gridshed.core.region.proto.ShadowGroup;
import io.gridshed.core.region.proto.ShadowKind;
import io.gridshed.core.region.proto.SnapshotPart;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * One reference per device to an immutable {@link Shadow}, which all devices changed by the same decision share.
 *
 * <p>The apply thread writes; any thread reads without locks. One reference store changes a device's whole state.
 */
final class ShadowStore {
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(Shadow[].class);

    private volatile Shadow[] shadows = new Shadow[0];

    /** Each device's release before its last curtailment. No entry depends on it, and a snapshot lacks it. */
    private volatile @Nullable Shadow[] precedingReleases = new Shadow[0];

    private RoaringBitmap changedDevices = new RoaringBitmap();
    private List<IssuedState> issuedStates = new ArrayList<>();

    /** The new state of {@code devices}, from which {@link PeriodStore} derives their periods. */
    record IssuedState(Shadow shadow, RoaringBitmap devices) {}

    Shadow getShadow(int deviceIndex) {
        return (Shadow) ELEMENT.getAcquire(shadows, deviceIndex);
    }

    /**
     * Returns the shadow that a device which has applied {@code appliedIndex} needs next. That is its present one, unless
     * that is a ramp and the device has missed the release of an earlier curtailment, to which it could apply the ramp.
     */
    Shadow getNextShadow(int deviceIndex, long appliedIndex) {
        Shadow shadow = getShadow(deviceIndex);
        if (shadow.getKind() != ShadowKind.SHADOW_KIND_RAMP || appliedIndex <= 0) {
            return shadow;
        }
        Shadow release = (Shadow) ELEMENT.getAcquire(precedingReleases, deviceIndex);
        return release != null && release.getEpoch() == shadow.getEpoch() && appliedIndex < release.getIndex()
                ? release
                : shadow;
    }

    /** Sets a device's shadow without reporting it. Other classes call it only for a device's first state, which is a release. */
    void setShadow(int deviceIndex, Shadow shadow) {
        if (deviceIndex >= shadows.length) {
            precedingReleases = Arrays.copyOf(precedingReleases, deviceIndex + deviceIndex / 4 + 1024);
            shadows = Arrays.copyOf(shadows, precedingReleases.length);
        }
        Shadow previous = shadows[deviceIndex];
        // A second write by one entry would give two different states the same sequence number.
        checkState(
                previous == null || previous.getIndex() < shadow.getIndex(),
                "deviceIndex=%s already has a state with an index of at least index=%s",
                deviceIndex,
                shadow.getIndex());
        if (previous != null
                && previous.getKind() != ShadowKind.SHADOW_KIND_CURTAILMENT
                && shadow.getKind() == ShadowKind.SHADOW_KIND_CURTAILMENT) {
            ELEMENT.setRelease(precedingReleases, deviceIndex, previous);
        }
        ELEMENT.setRelease(shadows, deviceIndex, shadow);
    }

    /** Gives {@code devices} one new command. */
    void commandDevices(RoaringBitmap devices, Shadow shadow) {
        devices.forEach((int deviceIndex) -> setShadow(deviceIndex, shadow));
        changedDevices.or(devices);
        if (!devices.isEmpty()) {
            issuedStates.add(new IssuedState(shadow, devices.clone()));
        }
    }

    /** Gives each of {@code devices} a new command, derived from its present shadow. */
    void reissueCommands(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        renewShadows(devices, deriveShadow);
        changedDevices.or(devices);
    }

    /** Replaces shadows without reporting a change. {@code deriveShadow} is called once per distinct shadow. */
    void renewShadows(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        var replacements = new IdentityHashMap<Shadow, IssuedState>();
        Function<Shadow, IssuedState> issueState = shadow -> {
            issuedStates.add(new IssuedState(deriveShadow.apply(shadow), new RoaringBitmap()));
            return issuedStates.getLast();
        };
        for (IntIterator iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int deviceIndex = iterator.next();
            IssuedState state = replacements.computeIfAbsent(getShadow(deviceIndex), issueState);
            setShadow(deviceIndex, state.shadow);
            state.devices.add(deviceIndex);
        }
    }

    /** Returns the commands and renewals since the last call. */
    List<IssuedState> drainIssuedStates() {
        List<IssuedState> drained = issuedStates;
        issuedStates = new ArrayList<>();
        return drained;
    }

    /** Returns the devices that were given a new command since the last call. */
    RoaringBitmap drainChangedDevices() {
        RoaringBitmap drained = changedDevices;
        changedDevices = new RoaringBitmap();
        return drained;
    }

    /** Copies the references now, and groups them when the stream is consumed. */
    Stream<SnapshotPart> captureParts(int deviceCount) {
        return Stream.<Shadow[]>of(Arrays.copyOf(shadows, deviceCount)).flatMap(ShadowStore::streamGroups);
    }

    void restoreGroup(ShadowGroup group) {
        Bitmaps.decodeBitmap(group.getDevices())
                .forEach((int deviceIndex) -> setShadow(deviceIndex, group.getShadow()));
    }

    private static Stream<SnapshotPart> streamGroups(Shadow[] capturedShadows) {
        var groups = new IdentityHashMap<Shadow, RoaringBitmap>();
        for (int deviceIndex = 0; deviceIndex < capturedShadows.length; deviceIndex++) {
            groups.computeIfAbsent(capturedShadows[deviceIndex], _ -> new RoaringBitmap())
                    .add(deviceIndex);
        }
        return groups.entrySet().stream()
                .sorted(Comparator.comparingInt(group -> group.getValue().first()))
                .map(group -> SnapshotPart.newBuilder()
                        .setShadowGroup(ShadowGroup.newBuilder()
                                .setShadow(group.getKey())
                                .setDevices(Bitmaps.encodeBitmap(group.getValue())))
                        .build());
    }
}

package io.gridshed.migration.v4.region;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowGroup;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * One reference per device to an immutable {@link Shadow}, which all devices changed by the same decision share.
 */
final class ShadowStoreV4 {

    private Shadow[] shadows = new Shadow[0];

    Shadow getShadow(int deviceIndex) {
        return shadows[deviceIndex];
    }

    void setShadow(int deviceIndex, Shadow shadow) {
        if (deviceIndex >= shadows.length) {
            shadows = Arrays.copyOf(shadows, deviceIndex + deviceIndex / 4 + 1024);
        }
        Shadow previous = shadows[deviceIndex];
        // A second write by one entry would give two different states the same sequence number.
        checkState(
                previous == null || previous.getIndex() < shadow.getIndex(),
                "deviceIndex=%s already has a state with an index of at least index=%s",
                deviceIndex,
                shadow.getIndex());
        shadows[deviceIndex] = shadow;
    }

    /** Gives {@code devices} one new command. */
    void commandDevices(RoaringBitmap devices, Shadow shadow) {
        devices.forEach((int deviceIndex) -> setShadow(deviceIndex, shadow));
    }

    /** Gives each of {@code devices} a new command, derived from its present shadow. */
    void reissueCommands(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        renewShadows(devices, deriveShadow);
    }

    /** Replaces shadows without reporting a change. {@code deriveShadow} is called once per distinct shadow. */
    void renewShadows(RoaringBitmap devices, UnaryOperator<Shadow> deriveShadow) {
        var replacements = new IdentityHashMap<Shadow, Shadow>();
        for (IntIterator iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int deviceIndex = iterator.next();
            setShadow(deviceIndex, replacements.computeIfAbsent(getShadow(deviceIndex), deriveShadow));
        }
    }

    /** Copies the references now, and groups them when the stream is consumed. */
    Stream<SnapshotPart> captureParts(int deviceCount) {
        return Stream.<Shadow[]>of(Arrays.copyOf(shadows, deviceCount)).flatMap(ShadowStoreV4::streamGroups);
    }

    void restoreGroup(ShadowGroup group) {
        BitmapsV4.decodeBitmap(group.getDevices())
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
                                .setDevices(BitmapsV4.encodeBitmap(group.getValue())))
                        .build());
    }
}

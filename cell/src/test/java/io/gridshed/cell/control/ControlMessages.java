package io.gridshed.cell.control;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import java.time.Duration;
import org.roaringbitmap.RoaringBitmap;

/** Builds the messages that the center and the round scheduler would send. */
public final class ControlMessages {
    private ControlMessages() {}

    public static RegistryChange createEpochChange(String cellId) {
        return RegistryChange.newBuilder()
                .setCenterSequence(1)
                .setSetEpoch(SetEpoch.newBuilder().setCellId(cellId).setEpoch(1))
                .build();
    }

    /** Enrolls {@code d0} to {@code d<deviceCount - 1>}. Device {@code d7} is in home {@code h7}. */
    public static RegistryChange createEnrollment(long centerSequence, int deviceCount) {
        EnrollDevices.Builder enrollment = EnrollDevices.newBuilder();
        for (int number = 0; number < deviceCount; number++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId("d" + number)
                    .setIsMeterRangeKnown(true)
                    .setHomeId("h" + number)
                    .setFeeder("f".repeat(64)));
        }
        return RegistryChange.newBuilder()
                .setCenterSequence(centerSequence)
                .setEnrollDevices(enrollment)
                .build();
    }

    public static EventSpec createSpec(String eventId, long startMillis) {
        return EventSpec.newBuilder()
                .setEventId(eventId)
                .setRevision(1)
                .setTargetWatts(2_000_000)
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + Duration.ofHours(1).toMillis())
                .build();
    }

    public static RoundEntry createFirstRound(String eventId, int... deviceIndexes) {
        return RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setDesign(EventDesign.getDefaultInstance())
                .setAddedDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(deviceIndexes)))
                .build();
    }
}

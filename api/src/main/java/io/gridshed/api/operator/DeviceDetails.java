package io.gridshed.api.operator;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's enrollment and, if its region answers, its live state.
 *
 * @param region the region that owns the device, or that owned it last
 * @param destinationRegion where the device is moving, or has moved
 * @param meterMinKw with {@code meterMaxKw}, the range of plausible power: as enrolled, or else the default
 * @param comfortMin degrees Celsius, or percent for a battery or EV charger; absent for the appliance's own limit
 * @param live absent if the region is unreachable or has not received the device yet
 */
public record DeviceDetails(
        String deviceId,
        String region,
        Enrollment enrollment,
        @Nullable String destinationRegion,
        DeviceType deviceType,
        double ratedKw,
        MeteringKind metering,
        int refreshS,
        double meterMinKw,
        double meterMaxKw,
        @Nullable String homeId,
        @Nullable String substation,
        @Nullable String feeder,
        @Nullable String program,
        @Nullable Double comfortMin,
        @Nullable Double comfortMax,
        int keyGeneration,
        @Nullable Live live) {

    public enum Enrollment {
        ENROLLED,
        /** A move or removal is pending. */
        RELEASING,
        /** Removed or, in the answer of a region's own API, moved away. */
        REMOVED
    }

    /**
     * What the region knows now. {@code epoch} and {@code index} are the sequence number of the desired state.
     *
     * @param commands the device's curtailments and releases, oldest first
     */
    public record Live(
            long epoch,
            long index,
            boolean isCurtailment,
            @Nullable String eventId,
            @Nullable Instant expiresAt,
            boolean isConfirmed,
            @Nullable Instant lastHeard,
            @Nullable Double powerKw,
            boolean isOptedOutLocally,
            List<Exemption> exemptions,
            int seasonEventCount,
            List<Command> commands) {}

    /** One change of the desired state. {@code cause} is {@code round}, {@code cancel}, {@code exemption} and so on. */
    public record Command(long epoch, long index, Instant time, String eventId, boolean isCurtailment, String cause) {}
}

package io.gridshed.client.operator;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.CellMap;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.ExpiryEnforcer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's enrollment and, if its region answers, its live state.
 *
 * @param region the region that owns the device, or that owned it last
 * @param destinationRegion where the device is moving, or has moved
 * @param cell like {@code destinationCell}, present if that region has several cells
 * @param meterMinKw with {@code meterMaxKw}, the range of plausible power: as enrolled, or else the default
 * @param expiryEnforcer who ends a curtailment at its expiry, and whose confirmation the cell gets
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
        @Nullable String connector,
        @Nullable String vendorGroup,
        ExpiryEnforcer expiryEnforcer,
        @Nullable Double comfortMin,
        @Nullable Double comfortMax,
        int keyGeneration,
        @Nullable Live live,
        @Nullable String cell,
        @Nullable String destinationCell) {
    /** Returns these details, whose names are those of cells, with the regions that operators name. */
    public DeviceDetails nameRegions(CellMap cellMap) {
        return new DeviceDetails(
                deviceId,
                cellMap.getRegion(region),
                enrollment,
                destinationRegion == null ? null : cellMap.getRegion(destinationRegion),
                deviceType,
                ratedKw,
                metering,
                refreshS,
                meterMinKw,
                meterMaxKw,
                homeId,
                substation,
                feeder,
                program,
                connector,
                vendorGroup,
                expiryEnforcer,
                comfortMin,
                comfortMax,
                keyGeneration,
                live == null
                        ? null
                        : live.createCopy(
                                live.powerKw,
                                live.exemptions,
                                live.commands,
                                live.missingHistoryRegions.stream()
                                        .map(cellMap::getRegion)
                                        .distinct()
                                        .toList()),
                cellMap.findVisibleName(region),
                destinationRegion == null ? null : cellMap.findVisibleName(destinationRegion));
    }

    /** Removes what {@code role} may not read. */
    public DeviceDetails redactFor(Role role) {
        return new DeviceDetails(
                deviceId,
                region,
                enrollment,
                destinationRegion,
                deviceType,
                ratedKw,
                metering,
                refreshS,
                meterMinKw,
                meterMaxKw,
                homeId,
                substation,
                feeder,
                program,
                connector,
                vendorGroup,
                expiryEnforcer,
                comfortMin,
                comfortMax,
                keyGeneration,
                live == null ? null : live.redactFor(role),
                cell,
                destinationCell);
    }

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
     * @param exemptions absent if the caller may not read them
     * @param commands the device's curtailments and releases, oldest first
     * @param missingHistoryRegions former regions of the device whose commands are not in {@code commands}
     * @param effectiveAt of the move or re-enrollment that brought the device; no event selects it earlier
     * @param curtailment what the device is doing, which may differ from the desired state; absent in normal operation
     * @param exclusion why the device's connector would not curtail it, so that no event selects it
     * @param isDisqualified whether its meter is so faulty that no new event selects it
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
            @Nullable List<Exemption> exemptions,
            int seasonEventCount,
            List<Command> commands,
            List<String> missingHistoryRegions,
            @Nullable Instant effectiveAt,
            @Nullable Curtailment curtailment,
            @Nullable String exclusion,
            boolean isDisqualified) {

        private Live redactFor(Role role) {
            return createCopy(
                    role.hasPermission(Permission.READ_DEVICE_POWER) ? powerKw : null,
                    exemptions != null && role.hasPermission(Permission.READ_EXEMPTIONS)
                            ? Exemption.redactAll(exemptions, role)
                            : null,
                    commands.stream().map(command -> command.redactFor(role)).toList(),
                    missingHistoryRegions);
        }

        private Live createCopy(
                @Nullable Double newPowerKw,
                @Nullable List<Exemption> newExemptions,
                List<Command> newCommands,
                List<String> newMissingRegions) {
            return new Live(
                    epoch,
                    index,
                    isCurtailment,
                    eventId,
                    expiresAt,
                    isConfirmed,
                    lastHeard,
                    newPowerKw,
                    isOptedOutLocally,
                    newExemptions,
                    seasonEventCount,
                    newCommands,
                    newMissingRegions,
                    effectiveAt,
                    curtailment,
                    exclusion,
                    isDisqualified);
        }
    }

    /**
     * A curtailment that a device holds.
     *
     * @param eventId empty for a lease that the device may hold from a former region or a lost cell, if its event is unknown
     * @param action what the appliance does, in words
     * @param until when the device returns to normal operation, unless the event is amended or a round releases it earlier
     */
    public record Curtailment(Phase phase, String eventId, String action, Instant until) {}

    /** The device is curtailed in every phase but {@link #SCHEDULED}. */
    public enum Phase {
        SCHEDULED,
        ACTIVE,
        RESTORE_WINDOW,
        CANCEL_RAMP,
        /** The device may hold an earlier curtailment: it has not confirmed its release, or a command that ends sooner. */
        RELEASE_UNCONFIRMED
    }

    /**
     * One change of the desired state.
     *
     * @param time when it was issued
     * @param start when it takes effect, which is later for a scheduled event, and earlier for a device that had returned
     * @param cause {@code round}, {@code cancel}, {@code exemption} and so on
     */
    public record Command(
            long epoch, long index, Instant time, Instant start, String eventId, boolean isCurtailment, String cause) {
        /** A round's releases get the same cause, since otherwise its absence would name the exempt devices. */
        Command redactFor(Role role) {
            boolean isHidden = !isCurtailment
                    && !role.hasPermission(Permission.READ_EXEMPTIONS)
                    && List.of("round", "exemption", "opt_out").contains(cause);
            return isHidden ? new Command(epoch, index, time, start, eventId, isCurtailment, "release") : this;
        }
    }
}

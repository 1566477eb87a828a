package io.gridshed.connector.cloud;

import static java.util.Objects.requireNonNull;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.cloud.VendorApi.DeviceState;
import io.gridshed.connector.vendor.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the vendor and the cell each say of one device. Only the thread of the {@link CommandReconciler} uses it. */
final class CloudDevice {
    /** Null until the vendor has listed the device. */
    @Nullable
    DeviceState state;

    /** The last value that the vendor has listed, or null if it has listed none. */
    @Nullable
    Boolean isOptedOut;

    /** Null unless this region has enrolled the device to the connector. */
    @Nullable
    AttachedDevice attachment;

    /** Whether {@link #attachment} has ended, and is kept only until the vendor has accepted the release. */
    boolean isRemoved;

    /** Whether a request with an unknown outcome may have changed {@link #state} since it was listed. */
    boolean isStateStale;

    /** A schedule that ends by this time is this region's: this process has sent it, or has asked the cell after it was listed. */
    private long ownEndMillis;

    /** A curtailment with an unknown outcome, which the vendor may still process until a monotonic time. */
    record UncertainRequest(Schedule schedule, long untilMillis) {}

    private List<UncertainRequest> uncertainRequests = List.of();

    void addUncertainRequest(UncertainRequest request, long monotonicMillis) {
        uncertainRequests = Stream.concat(streamUncertainRequests(monotonicMillis), Stream.of(request))
                .toList();
    }

    Stream<UncertainRequest> streamUncertainRequests(long monotonicMillis) {
        return uncertainRequests.stream().filter(request -> request.untilMillis() > monotonicMillis);
    }

    /** Returns the schedule that the vendor has, unless it has ended. */
    Optional<Schedule> findSchedule(long nowMillis) {
        return Optional.ofNullable(state)
                .map(DeviceState::schedule)
                .filter(schedule -> schedule.endMillis() > nowMillis);
    }

    /** Anticipates the vendor's next list, so that the command is not sent again before it. */
    void recordAcceptance(CommandUnit.Correction correction) {
        DeviceState previous = requireNonNull(state);
        Schedule held = previous.schedule();
        Schedule schedule = correction.schedule() != null || held == null
                ? correction.schedule()
                : held.withEnd(Math.min(held.endMillis(), correction.releaseAtMillis()));
        state = new DeviceState(
                previous.deviceId(), previous.groupId(), previous.isOnline(), previous.isOptedOut(), schedule, false);
    }

    /** Returns the attachment of a device that this region has enrolled to the connector now. */
    Optional<AttachedDevice> findEnrolledAttachment() {
        return Optional.ofNullable(attachment)
                .filter(present -> !isRemoved && !present.getProfile().hasDeparted());
    }

    /** Returns the schedule that this region must end. A later one of a device that has left is its new region's or connector's. */
    Optional<Schedule> findOwnSchedule(long nowMillis) {
        return findSchedule(nowMillis)
                .filter(schedule -> attachment != null
                        && (!isRemoved || schedule.endMillis() <= ownEndMillis)
                        && (!attachment.getProfile().hasDeparted()
                                || schedule.endMillis()
                                        <= attachment.getProfile().departureMillis()));
    }

    /** Returns the schedule if it may be that of a region to which the device has moved, unknown to this process. */
    Optional<Schedule> findUnverifiedSchedule(long nowMillis) {
        return findOwnSchedule(nowMillis).filter(schedule -> schedule.endMillis() > ownEndMillis);
    }

    void recordOwnSchedule(Schedule schedule) {
        ownEndMillis = Math.max(ownEndMillis, schedule.endMillis());
    }

    /** @param exclusion why the device's unit cannot be commanded, or the empty string */
    void reportState(boolean isVendorReachable, String exclusion) {
        findEnrolledAttachment().ifPresent(enrolled -> {
            enrolled.setExclusion(exclusion);
            enrolled.setReachable(isVendorReachable && state != null && state.isOnline());
            if (isOptedOut != null) {
                enrolled.setOptedOut(isOptedOut);
            }
        });
    }
}

package io.gridshed.settlement.results;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.OtherHome;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The homes and programs with which one device took part in an event.
 *
 * @param enrollments never empty. The row names the first, and the treated ones precede the others.
 * @param hasChangedHome whether the device's home changed between the event's first draw or roster entry, and its first selection or the last of {@code enrollments}
 * @param absentIntervals those of the window throughout which the device was not in the home of the first enrollment
 */
record RosterMember(List<Enrollment> enrollments, boolean hasChangedHome, List<IntervalRange> absentIntervals) {
    static final IntervalRange NO_INTERVALS = new IntervalRange(0, 0);

    /** @param intervals those whose shed belongs to this enrollment. The first one has all that no other has. */
    record Enrollment(DeviceRecord record, boolean isTreated, IntervalRange intervals) {
        boolean hasSamePayee(DeviceRecord other) {
            return record.getHomeId().equals(other.getHomeId())
                    && record.getProgram().equals(other.getProgram());
        }

        OtherHome toOtherHome() {
            return new OtherHome(record.getHomeId(), record.getProgram(), isTreated, intervals, /* shedWh= */ 0);
        }
    }

    DeviceRecord getRecord() {
        return enrollments.getFirst().record;
    }

    List<OtherHome> listOtherHomes() {
        return enrollments.size() == 1
                ? List.of()
                : enrollments.stream().skip(1).map(Enrollment::toOtherHome).toList();
    }

    /** Returns this member with the enrollments whose home passes {@code homeIdFilter}, if there are any. */
    Optional<RosterMember> filterHomes(Predicate<String> homeIdFilter) {
        if (enrollments.size() == 1) {
            return homeIdFilter.test(getRecord().getHomeId()) ? Optional.of(this) : Optional.empty();
        }
        List<Enrollment> kept = enrollments.stream()
                .filter(enrollment -> homeIdFilter.test(enrollment.record.getHomeId()))
                .toList();
        return kept.isEmpty() ? Optional.empty() : Optional.of(new RosterMember(kept, hasChangedHome, absentIntervals));
    }
}

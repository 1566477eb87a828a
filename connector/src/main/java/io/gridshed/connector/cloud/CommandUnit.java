package io.gridshed.connector.cloud;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.cloud.VendorApi.Target;
import io.gridshed.connector.vendor.FixedGroups;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one target of a command covers: a device, or every device that the vendor lists in a fixed group. */
final class CommandUnit {
    private static final Directive RELEASE = Directive.createRelease(SequenceNumber.ZERO, "");

    /** The content of a {@link VendorApi.BatchCommand}. Units with an equal one share a request. */
    record Correction(@Nullable Schedule schedule, long releaseAtMillis, Urgency urgency) {}

    /** Requests are sent in this order. */
    enum Urgency {
        RELEASE,
        START,
        RENEWAL
    }

    final List<CloudDevice> members = new ArrayList<>(1);
    final boolean isGroup;

    private final String id;

    CommandUnit(String id, boolean isGroup) {
        this.id = id;
        this.isGroup = isGroup;
    }

    Stream<AttachedDevice> streamAttachments() {
        return members.stream().flatMap(member -> Stream.ofNullable(member.attachment));
    }

    Target toTarget() {
        SequenceNumber number = streamAttachments()
                .flatMap(attachment -> attachment.findLastDirective().stream())
                .map(Directive::sequenceNumber)
                .max(Comparator.naturalOrder())
                .orElse(SequenceNumber.ZERO);
        return new Target(id, isGroup, number.epoch() + "." + number.index());
    }

    /** Returns the command that makes the vendor agree with the cell, or nothing if it does or either side is unknown. */
    Optional<Correction> findCorrection(Function<AttachedDevice, Optional<Directive>> findDirective, long nowMillis) {
        // A unit without an enrolled member belongs to another region, or to no program of this utility.
        if (members.stream()
                .allMatch(member -> member.findEnrolledAttachment().isEmpty()
                        && member.findOwnSchedule(nowMillis).isEmpty())) {
            return Optional.empty();
        }
        return findDirectives(findDirective).flatMap(directives -> compareSchedules(directives, nowMillis));
    }

    /** Tells the cell what the vendor has listed, so that it neither selects nor counts a device that is not commanded. */
    void reportStates(boolean isVendorReachable, long nowMillis) {
        String exclusion = FixedGroups.findExclusion(
                members.stream()
                        .flatMap(member -> member.findEnrolledAttachment().stream())
                        .map(AttachedDevice::getProfile)
                        .toList(),
                members.size());
        for (CloudDevice member : members) {
            boolean isReturned =
                    !member.isStateStale && member.findSchedule(nowMillis).isEmpty();
            member.findEnrolledAttachment().filter(_ -> isReturned).ifPresent(AttachedDevice::withdrawConfirmation);
            member.reportState(isVendorReachable, exclusion);
        }
    }

    /**
     * Confirms each directive that its device is known to keep within.
     *
     * @param mayConfirm is false while a request with an unknown outcome could still contradict the confirmation
     * @return whether {@code mayConfirm} deferred a confirmation
     */
    boolean confirmDirectives(BiPredicate<CloudDevice, Directive> mayConfirm, long nowMillis) {
        boolean isDeferred = false;
        for (CloudDevice member : members) {
            AttachedDevice attachment = member.attachment;
            Directive directive =
                    attachment == null ? null : attachment.findLastDirective().orElse(null);
            if (attachment != null && directive != null && isApplied(member, directive, nowMillis)) {
                if (mayConfirm.test(member, directive)) {
                    attachment.confirmDirective(directive);
                } else {
                    isDeferred = true;
                }
            }
        }
        return isDeferred;
    }

    private static boolean isApplied(CloudDevice member, Directive directive, long nowMillis) {
        return member.state != null
                && member.state.isApplied()
                && !member.isStateStale
                && !member.isRemoved
                && member.findSchedule(nowMillis)
                        .map(held -> held.isWithin(directive, nowMillis))
                        .orElse(!directive.isCurtailment());
    }

    /** A member that is not enrolled here, or has opted out at the vendor, counts as released. */
    private Optional<List<Directive>> findDirectives(Function<AttachedDevice, Optional<Directive>> findDirective) {
        List<Directive> directives = new ArrayList<>(members.size());
        for (CloudDevice member : members) {
            member.findEnrolledAttachment()
                    .filter(_ -> !Boolean.TRUE.equals(member.isOptedOut))
                    .map(findDirective)
                    .orElse(Optional.of(RELEASE))
                    .ifPresent(directives::add);
        }
        boolean isDecided =
                directives.size() == members.size() || !directives.stream().allMatch(Directive::isCurtailment);
        return isDecided && members.stream().noneMatch(member -> member.isStateStale)
                ? Optional.of(directives)
                : Optional.empty();
    }

    private Optional<Correction> compareSchedules(List<Directive> directives, long nowMillis) {
        Schedule desired = Schedule.intersectDirectives(directives, nowMillis).orElse(null);
        List<Schedule> held = members.stream()
                .flatMap(member -> member.findSchedule(nowMillis).stream())
                .toList();
        if (desired == null) {
            return held.isEmpty() ? Optional.empty() : Optional.of(new Correction(null, 0, Urgency.RELEASE));
        }
        long endMillis = desired.endMillis();
        if (directives.stream().anyMatch(Directive::isShortening)) {
            boolean isWithinRamp =
                    held.stream().allMatch(schedule -> schedule.eventId().equals(desired.eventId()));
            return Optional.of(new Correction(null, isWithinRamp ? endMillis : 0, Urgency.RELEASE))
                    .filter(_ -> !isWithinRamp || held.stream().anyMatch(schedule -> schedule.endMillis() > endMillis));
        }
        if (held.size() < members.size()
                || !held.stream()
                        .allMatch(schedule -> schedule.withEnd(endMillis).equals(desired))) {
            return Optional.of(new Correction(desired, 0, Urgency.START));
        }
        if (held.stream().anyMatch(schedule -> schedule.endMillis() > endMillis)) {
            return Optional.of(new Correction(null, endMillis, Urgency.RELEASE));
        }
        return held.stream().allMatch(desired::equals)
                ? Optional.empty()
                : Optional.of(new Correction(desired, 0, Urgency.RENEWAL));
    }
}

package io.gridshed.connector.cloud;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.cloud.CommandUnit.Correction;
import io.gridshed.connector.cloud.VendorApi.BatchCommand;
import io.gridshed.connector.cloud.VendorApi.ChangePage;
import io.gridshed.connector.cloud.VendorApi.DeviceState;
import io.gridshed.connector.cloud.VendorApi.QuotaException;
import io.gridshed.connector.vendor.Directives;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Sends the difference between the cell's directives and the vendor's listed state. It never repeats a request, so a
 * timeout, a restart and a request that the vendor processes late are one case.
 *
 * <p>One thread calls {@link #runStep}, so one request is outstanding and no list is older than a command.
 */
final class CommandReconciler implements DeviceListener {
    /** A vendor is assumed to process a request within this time of its failure, or never. */
    static final long REQUEST_LIFETIME_MILLIS = 30_000;

    static final long POLL_INTERVAL_MILLIS = 2000;

    /** Without a list for this long, no device counts as reachable. */
    private static final long OUTAGE_TIMEOUT_MILLIS = 20_000;

    private final CellLink link;
    private final VendorApi vendor;
    private final int batchSize;
    private final LongSupplier monotonicClock;
    private final UsageCollector usage;
    private final long startMillis;
    private final Queue<Runnable> attachmentChanges = new ConcurrentLinkedQueue<>();
    private final Set<String> changedDeviceIds = ConcurrentHashMap.newKeySet();

    private final CloudRoster roster = new CloudRoster();
    private final Set<CommandUnit> changedUnits = new LinkedHashSet<>();
    /** Examined again after the next complete list. */
    private final Set<CommandUnit> deferredUnits = new LinkedHashSet<>();
    /** Only the order of the work. Each unit's correction is derived again when its request is written. */
    private final Map<Correction, Set<CommandUnit>> plannedUnits = new LinkedHashMap<>();

    private String cursor = "";
    private boolean hasMoreChanges = true;

    private boolean hasJustListed;
    private boolean isVendorReachable = true;
    private long nextPollMillis;
    private long listMillis;
    /** The roster has every change that the vendor made before this time. */
    private long completeListMillis = Long.MIN_VALUE;

    CommandReconciler(
            CellLink link, VendorApi vendor, int batchSize, LongSupplier monotonicClock, UsageCollector usage) {
        this.link = link;
        this.vendor = vendor;
        this.batchSize = batchSize;
        this.monotonicClock = monotonicClock;
        this.usage = usage;
        startMillis = monotonicClock.getAsLong();
        nextPollMillis = startMillis;
        listMillis = startMillis;
    }

    /** Thread-safe. */
    void attachDevice(DeviceProfile profile) {
        AttachedDevice attachment = link.attachDevice(profile, this);
        attachment.setReachable(false);
        usage.addDevice(attachment);
        attachmentChanges.add(() -> {
            CloudDevice device = roster.getDevice(profile.deviceId());
            device.attachment = attachment;
            device.isRemoved = false;
            changedDeviceIds.add(profile.deviceId());
        });
    }

    @Override
    public void handleDirectiveChange(AttachedDevice attachment) {
        changedDeviceIds.add(attachment.getProfile().deviceId());
    }

    @Override
    public void handleRemoval(AttachedDevice attachment) {
        usage.removeDevice(attachment);
        attachmentChanges.add(() -> {
            CloudDevice device = roster.getDevice(attachment.getProfile().deviceId());
            device.isRemoved |= attachment.equals(device.attachment);
            handleDirectiveChange(attachment);
        });
    }

    /** Sends at most one request, and returns whether it did. */
    boolean runStep() throws IOException, InterruptedException {
        long nowMillis = monotonicClock.getAsLong();
        setVendorReachable(nowMillis - listMillis < OUTAGE_TIMEOUT_MILLIS);
        planCorrections();
        boolean isPollDue = nowMillis >= nextPollMillis;
        // Under a quota of less than one request per poll interval, lists must not take every request.
        hasJustListed = plannedUnits.isEmpty() ? isPollDue || hasMoreChanges : isPollDue && !hasJustListed;
        if (hasJustListed) {
            readChanges();
            return true;
        }
        Optional<Correction> next = plannedUnits.keySet().stream().min(Comparator.comparing(Correction::urgency));
        return next.isPresent() && sendCorrection(next.get());
    }

    private void planCorrections() {
        for (Runnable change : Iterables.consumingIterable(attachmentChanges)) {
            change.run();
        }
        for (String deviceId : Iterables.consumingIterable(changedDeviceIds)) {
            roster.findUnit(deviceId).ifPresent(changedUnits::add);
        }
        link.findRegionTime().ifPresent(time -> {
            changedUnits.forEach(unit -> planCorrection(unit, time.lowerMillis()));
            changedUnits.clear();
        });
    }

    private void planCorrection(CommandUnit unit, long regionMillis) {
        unit.reportStates(isVendorReachable, regionMillis);
        Optional<Correction> correction = unit.findCorrection(AttachedDevice::findLastDirective, regionMillis);
        // Until the first list is complete, a group may have a member that has not been listed.
        boolean isIncomplete = unit.isGroup
                && completeListMillis < startMillis
                && correction.map(Correction::schedule).isPresent();
        if (!isIncomplete) {
            correction.ifPresent(key -> plannedUnits
                    .computeIfAbsent(key, _ -> new LinkedHashSet<>())
                    .add(unit));
        }
        if (unit.confirmDirectives((member, directive) -> mayConfirm(member, directive, regionMillis), regionMillis)
                || isIncomplete) {
            deferredUnits.add(unit);
        }
        for (CloudDevice member : unit.members) {
            if (member.isRemoved
                    && !member.isStateStale
                    && member.findOwnSchedule(regionMillis).isEmpty()) {
                member.attachment = null;
            }
        }
    }

    /** The process that this one replaced may have left a request in transit too. */
    private boolean mayConfirm(CloudDevice device, Directive directive, long regionMillis) {
        return (directive.eventId().isEmpty() || completeListMillis >= startMillis + REQUEST_LIFETIME_MILLIS)
                && device.streamUncertainRequests(completeListMillis)
                        .allMatch(request -> request.schedule().isWithin(directive, regionMillis));
    }

    private void readChanges() throws IOException, InterruptedException {
        long requestMillis = monotonicClock.getAsLong();
        ChangePage page;
        try {
            page = vendor.listChanges(cursor);
        } finally {
            nextPollMillis = monotonicClock.getAsLong() + POLL_INTERVAL_MILLIS;
        }
        listMillis = monotonicClock.getAsLong();
        for (DeviceState state : page.devices()) {
            changedUnits.addAll(roster.updateState(state));
        }
        cursor = requireNonNull(page.cursor(), "The vendor's page has no cursor");
        hasMoreChanges = page.hasMore();
        usage.setPublishedUntil(page.usageUntilMillis());
        if (!hasMoreChanges) {
            completeListMillis = requestMillis;
            deferredUnits.forEach(unit -> unit.members.forEach(member -> member.isStateStale = false));
            changedUnits.addAll(deferredUnits);
            deferredUnits.clear();
        }
    }

    private boolean sendCorrection(Correction correction) throws IOException, InterruptedException {
        List<CommandUnit> units = takeCurrentUnits(correction);
        if (units.isEmpty()) {
            return false;
        }
        List<CloudDevice> devices =
                units.stream().flatMap(unit -> unit.members.stream()).toList();

        Optional.ofNullable(correction.schedule())
                .ifPresent(schedule -> devices.forEach(device -> device.recordOwnSchedule(schedule)));
        try {
            vendor.sendCommand(new BatchCommand(
                    units.stream().map(CommandUnit::toTarget).toList(),
                    correction.schedule(),
                    correction.releaseAtMillis()));
            devices.forEach(device -> device.recordAcceptance(correction));
        } catch (QuotaException e) {
            throw e;
        } catch (IOException e) {
            long failureMillis = monotonicClock.getAsLong();
            for (CloudDevice device : devices) {
                device.isStateStale = true;
                if (correction.schedule() != null) {
                    device.addUncertainRequest(
                            new CloudDevice.UncertainRequest(
                                    correction.schedule(), failureMillis + REQUEST_LIFETIME_MILLIS),
                            completeListMillis);
                }
            }
            deferredUnits.addAll(units);
            hasMoreChanges = true;
            throw e;
        } finally {
            changedUnits.addAll(units);
        }
        return true;
    }

    /** Takes one batch of the planned units, and returns those for which {@code correction} may be sent now. */
    private List<CommandUnit> takeCurrentUnits(Correction correction) throws InterruptedException {
        Set<CommandUnit> planned = requireNonNull(plannedUnits.get(correction));
        List<CommandUnit> units =
                ImmutableList.copyOf(Iterables.limit(Iterables.consumingIterable(planned), batchSize));
        if (planned.isEmpty()) {
            plannedUnits.remove(correction);
        }
        if (correction.schedule() != null) {
            // Without the cell, the curtailments stay unreadable, and are deferred below.
            var _ = Directives.tryRefresh(link, units.stream().flatMap(CommandUnit::streamAttachments));
        }
        long regionMillis = link.findRegionTime().orElseThrow().lowerMillis();
        List<CommandUnit> unverified = correction.schedule() != null
                ? List.of()
                : units.stream()
                        .filter(unit -> unit.members.stream()
                                .anyMatch(member -> member.findUnverifiedSchedule(regionMillis)
                                        .isPresent()))
                        .toList();
        verifySchedules(unverified, regionMillis);
        Function<AttachedDevice, Optional<Directive>> findDirective =
                correction.schedule() == null ? AttachedDevice::findLastDirective : AttachedDevice::findDirective;
        List<CommandUnit> current = new ArrayList<>();
        for (CommandUnit unit : units) {
            (!unverified.contains(unit)
                                    && unit.findCorrection(findDirective, regionMillis)
                                            .equals(Optional.of(correction))
                            ? current
                            : deferredUnits)
                    .add(unit);
        }
        return current;
    }

    /** Lets the link end the attachments of devices that have moved. Without the cell, a release is the safe side. */
    private void verifySchedules(List<CommandUnit> units, long regionMillis) throws InterruptedException {
        if (units.isEmpty()) {
            return;
        }
        var _ = Directives.tryReadDirectives(
                link, units.stream().flatMap(CommandUnit::streamAttachments).toList());
        for (CommandUnit unit : units) {
            for (CloudDevice member : unit.members) {
                if (member.attachment != null && member.attachment.isAttached()) {
                    member.findUnverifiedSchedule(regionMillis).ifPresent(member::recordOwnSchedule);
                }
            }
        }
    }

    private void setVendorReachable(boolean isReachable) {
        if (isReachable != isVendorReachable) {
            isVendorReachable = isReachable;
            changedUnits.addAll(roster.getUnits());
        }
    }
}

package io.gridshed.connector.vtn;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.connector.vendor.Directives;
import io.gridshed.connector.vendor.FixedGroups;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.ComfortLimit;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The devices that the region has enrolled to the connector, and those that have just left. The link gives it no other. Thread-safe. */
final class VenResources implements DeviceListener {
    /** A VEN that has not listed the events for this long would not receive a command in time. */
    private static final long POLL_TIMEOUT_MILLIS = 120_000;

    private final CellLink link;
    private final Map<String, VenResource> resourcesById = new ConcurrentSkipListMap<>();
    private final VtnSettings settings;
    private volatile long pollMillis;
    private volatile boolean hasListedEnrollments;

    VenResources(CellLink link, VtnSettings settings) {
        this.link = link;
        this.settings = settings;
    }

    void attachDevice(DeviceProfile profile) {
        AttachedDevice attachment = link.attachDevice(profile, this);
        attachment.setReachable(false);
        resourcesById.put(profile.deviceId(), new VenResource(attachment));
    }

    @Override
    public void handleDirectiveChange(AttachedDevice attachment) {
        VenResource resource = resourcesById.get(attachment.getProfile().deviceId());
        if (resource != null && resource.attachment.equals(attachment)) {
            attachment
                    .findLastDirective()
                    .ifPresent(directive -> link.findRegionTime()
                            .ifPresent(time -> resource.recordDirective(directive, time.getMiddleMillis())));
        }
    }

    @Override
    public void handleRemoval(AttachedDevice attachment) {
        resourcesById.computeIfPresent(
                attachment.getProfile().deviceId(),
                (_, resource) -> resource.attachment.equals(attachment) ? null : resource);
    }

    /** @throws CellUnavailableException if the device may be one that the link has yet to list */
    Optional<VenResource> findResource(String deviceId) {
        boolean isComplete = link.hasListedEnrollments();
        VenResource resource = resourcesById.get(deviceId);
        if (resource == null && !isComplete) {
            throw createListingException();
        }
        return Optional.ofNullable(resource);
    }

    /**
     * Returns the enrolled resources in the order of their identifiers.
     *
     * @throws CellUnavailableException before the link has listed all of them
     */
    Stream<VenResource> streamResources() {
        if (!hasListedEnrollments()) {
            throw createListingException();
        }
        return resourcesById.values().stream()
                .filter(resource -> !resource.attachment.getProfile().hasDeparted());
    }

    /** @throws CellUnavailableException before the first contact with the cell */
    long getRegionMillis() {
        return link.findRegionTime()
                .orElseThrow(() -> new CellUnavailableException("The connector has not reached its region"))
                .getMiddleMillis();
    }

    /**
     * Returns the targets of each curtailment that may be sent now.
     *
     * @param isPoll whether the VEN has requested the first page of the events, and so will learn of every change
     * @throws CellUnavailableException if a curtailment may be outdated. Omitting it would cancel it.
     */
    SetMultimap<Schedule, String> readSchedules(boolean isPoll) throws InterruptedException {
        List<VenResource> resources = streamResources().toList();
        var _ = Directives.tryRefresh(link, resources.stream().map(resource -> resource.attachment));
        Map<VenResource, Directive> directives = Maps.toMap(
                resources,
                resource -> resource.attachment
                        .findDirective()
                        .orElseThrow(() -> new CellUnavailableException("The region has not confirmed the events")));
        long nowMillis = getRegionMillis();
        SetMultimap<Schedule, String> targets =
                MultimapBuilder.hashKeys().treeSetValues().build();
        groupByTarget(resources.stream()).forEach((target, members) -> {
            Optional<Schedule> schedule = Schedule.intersectDirectives(
                            Lists.transform(members, member -> requireNonNull(directives.get(member))), nowMillis)
                    .filter(found -> findExclusion(members).isEmpty()
                            && (settings.enforcesComfortLimits()
                                    || found.comfortLimit().equals(ComfortLimit.APPLIANCE_DEFAULT)));
            schedule.ifPresent(found -> targets.put(found, target));
            if (isPoll) {
                members.forEach(member ->
                        member.recordServed(requireNonNull(directives.get(member)), schedule.isPresent(), nowMillis));
            }
        });
        if (isPoll) {
            pollMillis = nowMillis;
            Set<String> listedTargets = Set.copyOf(targets.values());
            resourcesById.values().stream()
                    .filter(resource -> resource.attachment.getProfile().hasDeparted()
                            && !listedTargets.contains(resource.getTarget()))
                    .forEach(resource -> resource.attachment
                            .findLastDirective()
                            .ifPresent(release -> resource.recordServed(release, /* isListed= */ false, nowMillis)));
        }
        return targets;
    }

    void reportReachability() {
        Optional<TimeBounds> time = link.findRegionTime();
        if (time.isEmpty() || !hasListedEnrollments()) {
            return;
        }
        long nowMillis = time.get().getMiddleMillis();
        for (List<VenResource> members : groupByTarget(streamResources()).values()) {
            String exclusion = findExclusion(members);
            // The first sync brings a group's size.
            boolean isSynced = members.stream()
                    .allMatch(member -> member.attachment.findLastDirective().isPresent());
            for (VenResource member : members) {
                member.attachment.setExclusion(isSynced ? exclusion : "");
                member.reportReachability(isSynced && nowMillis - pollMillis < POLL_TIMEOUT_MILLIS, nowMillis);
            }
        }
    }

    /** Returns why no event may list the target of {@code members}, or the empty string. */
    private String findExclusion(List<VenResource> members) {
        List<DeviceProfile> profiles = Lists.transform(members, member -> member.attachment.getProfile());
        if (!settings.enforcesComfortLimits() && profiles.stream().anyMatch(DeviceProfile::hasComfortLimit)) {
            return "it or its group has a comfort limit, and its connector lacks the setting enforces_comfort_limits";
        }
        IntSummaryStatistics sizes = members.stream()
                .mapToInt(member -> member.attachment.getVendorGroupSize())
                .summaryStatistics();
        return sizes.getMin() == 0 && !profiles.getFirst().vendorGroup().isEmpty()
                ? "the region has not confirmed the members of its group"
                : FixedGroups.findExclusion(profiles, sizes.getMax());
    }

    /** A later removal makes the listing incomplete for a moment, but only by devices that have a release. */
    private boolean hasListedEnrollments() {
        if (link.hasListedEnrollments()) {
            hasListedEnrollments = true;
        }
        return hasListedEnrollments;
    }

    private static Map<String, List<VenResource>> groupByTarget(Stream<VenResource> resources) {
        return resources.collect(Collectors.groupingBy(VenResource::getTarget));
    }

    private static CellUnavailableException createListingException() {
        return new CellUnavailableException("The connector has not read all of its devices from the region");
    }
}

package io.gridshed.connector.vtn;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.ComfortLimit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The devices that the region has enrolled to the connector. The link gives it no other. Thread-safe. */
final class VenResources implements DeviceListener {
    /** A VEN that has not listed the events for this long would not receive a command in time. */
    private static final long POLL_TIMEOUT_MILLIS = 120_000;

    private final CellLink link;
    private final Map<String, VenResource> resourcesById = new ConcurrentSkipListMap<>();
    private volatile long pollMillis;

    VenResources(CellLink link) {
        this.link = link;
    }

    void attachDevice(DeviceProfile profile) {
        AttachedDevice attachment = link.attachDevice(profile, this);
        attachment.setReachable(false);
        resourcesById.put(profile.deviceId(), new VenResource(attachment));
    }

    /** Each poll reads every directive. */
    @Override
    public void handleDirectiveChange(AttachedDevice attachment) {}

    @Override
    public void handleRemoval(AttachedDevice attachment) {
        resourcesById.computeIfPresent(
                attachment.getProfile().deviceId(),
                (_, resource) -> resource.attachment.equals(attachment) ? null : resource);
    }

    Optional<VenResource> findResource(String deviceId) {
        return Optional.ofNullable(resourcesById.get(deviceId));
    }

    /** Returns the resources in the order of their identifiers. */
    Stream<VenResource> streamResources() {
        return resourcesById.values().stream();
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
        List<Directive> directives = resources.stream()
                .map(resource -> resource.attachment
                        .findDirective()
                        .orElseThrow(() -> new CellUnavailableException("The region has not confirmed the events")))
                .toList();
        long nowMillis = getRegionMillis();
        ListMultimap<String, Directive> directivesByTarget = ArrayListMultimap.create();
        for (int i = 0; i < resources.size(); i++) {
            directivesByTarget.put(resources.get(i).getTarget(), directives.get(i));
            if (isPoll) {
                resources.get(i).recordServed(directives.get(i), nowMillis);
            }
        }
        if (isPoll) {
            pollMillis = nowMillis;
        }
        SetMultimap<Schedule, String> targets =
                MultimapBuilder.hashKeys().treeSetValues().build();
        for (String target : directivesByTarget.keySet()) {
            // OpenADR has no field for a comfort limit, so the appliance's own applies.
            Schedule.intersectDirectives(directivesByTarget.get(target), nowMillis)
                    .map(schedule -> new Schedule(
                            schedule.eventId(),
                            schedule.action(),
                            ComfortLimit.APPLIANCE_DEFAULT,
                            schedule.startMillis(),
                            schedule.endMillis()))
                    .ifPresent(schedule -> targets.put(schedule, target));
        }
        return targets;
    }

    void reportReachability() {
        link.findRegionTime()
                .map(TimeBounds::getMiddleMillis)
                .ifPresent(nowMillis -> streamResources()
                        .forEach(resource ->
                                resource.reportReachability(nowMillis - pollMillis < POLL_TIMEOUT_MILLIS, nowMillis)));
    }
}

package io.gridshed.connector.link;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.ProfilePage;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Lists the connector's devices for an adapter that attaches them itself. Only the link's thread calls it. */
final class EnrollmentPoller {
    /** A new device is found by reading on from the last page. */
    private static final int POLL_INTERVAL_MILLIS = 1000;

    /** A changed device is found only by reading all pages again. */
    private static final int SWEEP_INTERVAL_MILLIS = 30_000;

    private final CellClient cell;
    private final LinkContext context;
    private final List<Consumer<DeviceProfile>> consumers = new ArrayList<>();
    private final Map<String, DeviceProfile> announcedProfiles = new LinkedHashMap<>();

    /** The announced departures that the present sweep has yet to list. */
    private final Set<String> unlistedDepartedIds = new HashSet<>();

    private volatile boolean isComplete;
    private int position;
    private long nextPollMillis = Long.MIN_VALUE;
    private long nextSweepMillis = Long.MIN_VALUE;

    EnrollmentPoller(CellClient cell, LinkContext context) {
        this.cell = cell;
        this.context = context;
    }

    static DeviceProfile decodeProfile(LinkProfile profile, String region) {
        return new DeviceProfile(
                profile.getDeviceId(),
                region,
                DeviceType.findByName(profile.getDeviceType()).orElseThrow(),
                profile.getRatedW(),
                MeteringKind.valueOf(profile.getMetering().toUpperCase(Locale.ROOT)),
                profile.getRefreshS(),
                profile.getVendorGroup(),
                profile.getKeyGeneration(),
                profile.getHasComfortLimit(),
                profile.getDepartureMs(),
                profile.getReadingsEndMs());
    }

    void addConsumer(Consumer<DeviceProfile> consumer) {
        consumers.add(consumer);
        announcedProfiles.values().forEach(consumer);
    }

    /** See {@link ConnectorLink#hasListedEnrollments}. Any thread may call this. */
    boolean isComplete() {
        return isComplete;
    }

    /** Announces the device again if the next sweep lists it. A departure is announced once, since its attachment is meant to end. */
    void forgetDevice(DeviceProfile profile) {
        if (!profile.hasDeparted() && announcedProfiles.remove(profile.deviceId(), profile)) {
            nextSweepMillis = Long.MIN_VALUE;
            isComplete = false;
        }
    }

    void advanceTime(long nowMillis) {
        if (consumers.isEmpty() || nowMillis < nextPollMillis) {
            return;
        }
        nextPollMillis = Long.MAX_VALUE;
        if (position == 0) {
            nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
            unlistedDepartedIds.addAll(Maps.filterValues(announcedProfiles, DeviceProfile::hasDeparted)
                    .keySet());
        }
        var _ = cell.sendRequest(
                        "",
                        LinkRequest.Kind.URGENT,
                        () -> DeviceRequest.newBuilder().setListDevicesPosition(position))
                .whenComplete((_, _) -> nextPollMillis = context.thread().getNowMillis() + POLL_INTERVAL_MILLIS)
                .thenAccept(answer -> handlePage(answer.response().getPage()));
    }

    private void handlePage(ProfilePage page) {
        for (LinkProfile profile : Iterables.concat(page.getProfilesList(), page.getDepartedProfilesList())) {
            unlistedDepartedIds.remove(profile.getDeviceId());
            announceIfChanged(decodeProfile(profile, cell.getRegion()));
        }
        if (page.getIsLast()) {
            for (String deviceId : Iterables.consumingIterable(unlistedDepartedIds)) {
                announcedProfiles.remove(deviceId);
                removeAttachment(deviceId);
            }
            if (nextSweepMillis != Long.MIN_VALUE) {
                // This follows the announcements.
                context.thread().submitTask(() -> isComplete = nextSweepMillis != Long.MIN_VALUE);
            }
        }
        position = page.getIsLast() && context.thread().getNowMillis() >= nextSweepMillis ? 0 : page.getNextPosition();
        if (!page.getIsLast()) {
            nextPollMillis = Long.MIN_VALUE;
        }
    }

    private void announceIfChanged(DeviceProfile profile) {
        if (profile.equals(announcedProfiles.get(profile.deviceId()))) {
            return;
        }
        announcedProfiles.put(profile.deviceId(), profile);
        removeAttachment(profile.deviceId());
        consumers.forEach(consumer -> context.thread().submitTask(() -> consumer.accept(profile)));
    }

    private void removeAttachment(String deviceId) {
        Attachment attachment = context.attachments().get(deviceId);
        if (attachment != null && !attachment.profile.equals(announcedProfiles.get(deviceId))) {
            attachment.removeAttachment(/* isRefused= */ false);
        }
    }
}

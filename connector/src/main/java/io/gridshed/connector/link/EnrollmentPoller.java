package io.gridshed.connector.link;

import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.ProfilePage;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
                profile.getKeyGeneration());
    }

    void addConsumer(Consumer<DeviceProfile> consumer) {
        consumers.add(consumer);
        announcedProfiles.values().forEach(consumer);
    }

    /** Announces the device again if the next sweep lists it. */
    void forgetDevice(String deviceId) {
        if (announcedProfiles.remove(deviceId) != null) {
            nextSweepMillis = Long.MIN_VALUE;
        }
    }

    void advanceTime(long nowMillis) {
        if (consumers.isEmpty() || nowMillis < nextPollMillis) {
            return;
        }
        nextPollMillis = Long.MAX_VALUE;
        if (position == 0) {
            nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
        }
        var _ = cell.sendRequest(
                        "",
                        LinkRequest.Kind.URGENT,
                        () -> DeviceRequest.newBuilder().setListDevicesPosition(position))
                .whenComplete((_, _) -> nextPollMillis = context.thread().getNowMillis() + POLL_INTERVAL_MILLIS)
                .thenAccept(answer -> handlePage(answer.response().getPage()));
    }

    private void handlePage(ProfilePage page) {
        page.getProfilesList().forEach(profile -> announceIfChanged(decodeProfile(profile, cell.getRegion())));
        position = page.getIsLast() && context.thread().getNowMillis() >= nextSweepMillis ? 0 : page.getNextPosition();
        if (!page.getIsLast()) {
            nextPollMillis = Long.MIN_VALUE;
        }
    }

    private void announceIfChanged(DeviceProfile profile) {
        if (profile.equals(announcedProfiles.get(profile.deviceId()))) {
            return;
        }
        Attachment attachment = context.attachments().get(profile.deviceId());
        if (attachment != null && !attachment.profile.equals(profile)) {
            attachment.removeAttachment(/* isRefused= */ false);
        }
        announcedProfiles.put(profile.deviceId(), profile);
        consumers.forEach(consumer -> context.thread().submitTask(() -> consumer.accept(profile)));
    }
}

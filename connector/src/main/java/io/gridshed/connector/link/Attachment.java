package io.gridshed.connector.link;

import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.gateway.link.SendFences;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Keeps one device registered at its primary and its standby, in whichever region owns it. Unless a subclass says
 * otherwise, only the link's thread calls it.
 */
abstract class Attachment {
    /** How long after the node's send window a curtailment may be in transit through this process. */
    static final int MAX_TRANSIT_MILLIS = (int) SendFences.MAX_TRANSIT_TIME.toMillis();

    private static final int KEEPALIVE_MILLIS = 25_000;

    /** Paces the syncs of a device that one region has released and the next has yet to adopt. */
    private static final int REDIRECT_DELAY_MILLIS = 1000;

    final DeviceProfile profile;
    final LinkContext context;

    private final CellClient homeCell;
    private volatile CellClient cell;
    private volatile boolean isEnded;
    private long routeVersion;
    private long primaryStreamNumber;
    private long standbyStreamNumber;
    private long nextKeepaliveMillis = Long.MIN_VALUE;
    private boolean isKeepalivePending;

    Attachment(DeviceProfile profile, CellClient homeCell, LinkContext context) {
        this.profile = profile;
        this.homeCell = homeCell;
        cell = homeCell;
        this.context = context;
    }

    /** Returns the status and connection age of a sync that is sent now. */
    abstract LinkSync.Builder createSync();

    abstract void handleState(CurrentState state, long requestSentMillis);

    abstract void handlePush(LinkCommand command);

    /** @param isRefused whether the cell no longer accepts the device's credentials from this connector */
    abstract void handleRemoval(boolean isRefused);

    /** Called while this process is cut off from the device's cell, and another process serves it. */
    void requestHandover() {}

    /** Any thread may call this. */
    final CellClient getCell() {
        return cell;
    }

    /** Any thread may call this. */
    final boolean isEnded() {
        return isEnded;
    }

    final void startAttachment() {
        Attachment previous = context.attachments().get(profile.deviceId());
        if (previous != null) {
            previous.removeAttachment(/* isRefused= */ false);
        }
        context.attachments().put(profile.deviceId(), this);
    }

    final void endAttachment() {
        isEnded = true;
        context.attachments().remove(profile.deviceId(), this);
    }

    final void removeAttachment(boolean isRefused) {
        if (!isEnded) {
            endAttachment();
            handleRemoval(isRefused);
        }
    }

    /** Sends the keepalives that are due, and syncs with a node that has become the primary or the standby. */
    void advanceTime(long nowMillis) {
        boolean isDue = nowMillis >= nextKeepaliveMillis;
        if (isKeepalivePending || (!isDue && routeVersion == cell.getRouteVersion())) {
            return;
        }
        routeVersion = cell.getRouteVersion();
        if (isDue) {
            // The phase spreads the keepalives of devices that were attached together.
            nextKeepaliveMillis = nowMillis
                    + KEEPALIVE_MILLIS
                    - Math.floorMod(
                            nowMillis + HashCommon.mix(profile.deviceId().hashCode()), KEEPALIVE_MILLIS);
        }
        long primary = cell.findStreamNumber(profile.deviceId(), /* isStandby= */ false);
        if (primary == 0) {
            primaryStreamNumber = 0;
        } else if (isDue || primary != primaryStreamNumber) {
            isKeepalivePending = true;
            var _ = syncWithPrimary(LinkRequest.Kind.KEEPALIVE, this::createSync)
                    .whenComplete((_, _) -> isKeepalivePending = false);
        }
        long standby = cell.findStreamNumber(profile.deviceId(), /* isStandby= */ true);
        if (standby != 0 && (isDue || standby != standbyStreamNumber)) {
            var _ = sendRequest(LinkRequest.Kind.STANDBY_KEEPALIVE, request -> request.setSync(createSync()));
        }
        standbyStreamNumber = standby;
    }

    /** Completes after the answer has taken effect on this attachment. After a failure, the next {@link #advanceTime} syncs again. */
    final CompletableFuture<LinkRequest.Answer> syncWithPrimary(
            LinkRequest.Kind kind, Supplier<LinkSync.Builder> createSync) {
        CellClient target = cell;
        return sendRequest(kind, request -> request.setSync(createSync.get().setIsPrimary(true)))
                .whenComplete((answer, failure) -> {
                    if (failure != null) {
                        primaryStreamNumber = 0;
                        routeVersion = 0;
                    } else if (!isEnded && target.equals(cell)) {
                        handleSyncAnswer(answer);
                    }
                });
    }

    final CompletableFuture<LinkRequest.Answer> sendRequest(
            LinkRequest.Kind kind, UnaryOperator<DeviceRequest.Builder> setContent) {
        return sendRequest(cell, kind, setContent);
    }

    final CompletableFuture<LinkRequest.Answer> sendRequest(
            CellClient target, LinkRequest.Kind kind, UnaryOperator<DeviceRequest.Builder> setContent) {
        return target.sendRequest(profile.deviceId(), kind, () -> setContent.apply(createRequest()));
    }

    final void sendStatus(LinkStatus.Builder status) {
        if (!isEnded) {
            cell.sendStatus(createRequest().setStatus(status).build());
        }
    }

    /** A pushed refusal or key generation has no read barrier, so it only causes a sync. */
    final void receivePush(CellClient sender, DeviceResponse response) {
        if (!response.hasPush() || response.getPush().getKeyGeneration() != profile.keyGeneration()) {
            nextKeepaliveMillis = Long.MIN_VALUE;
        } else if (sender.equals(cell)) {
            handlePush(response.getPush());
        }
    }

    /** The equipment cannot follow a redirect, so the attachment does. */
    void handleRedirect(String region) {
        changeCell(cell.openCell(region));
    }

    private DeviceRequest.Builder createRequest() {
        return DeviceRequest.newBuilder()
                .setDeviceId(profile.deviceId())
                .setKeyGeneration(profile.keyGeneration())
                .setHasDeparted(profile.hasDeparted());
    }

    private void handleSyncAnswer(LinkRequest.Answer answer) {
        DeviceResponse response = answer.response();
        primaryStreamNumber = answer.streamNumber();
        if (response.hasCurrent()) {
            handleState(response.getCurrent(), answer.sentMillis());
        } else if (response.hasRedirectRegion()) {
            handleRedirect(response.getRedirectRegion());
        } else if (response.getFailure() == LinkFailure.LINK_FAILURE_SUPERSEDED) {
            removeAttachment(/* isRefused= */ false);
        } else if (cell.equals(homeCell)) {
            removeAttachment(/* isRefused= */ true);
        } else {
            changeCell(homeCell);
        }
    }

    private void changeCell(CellClient newCell) {
        cell = newCell;
        routeVersion = newCell.getRouteVersion();
        nextKeepaliveMillis = context.thread().getNowMillis() + REDIRECT_DELAY_MILLIS;
    }
}

package io.gridshed.connector.link;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.core.readings.RegisterSet;
import io.gridshed.gateway.link.LinkCommands;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Acts as the device for equipment that does not follow the device protocol. Any thread may call its public methods. */
final class EquipmentAttachment extends Attachment implements AttachedDevice {
    /**
     * How long after the end of its send window a vendor may be sent a curtailment, and any equipment a shortening. It stays within
     * {@code deliver_by}.
     */
    static final long SEND_TIMEOUT_MILLIS = 8000;

    private static final int PRESENCE_TIMEOUT_SECONDS = 60;

    private record Measurement(int powerWatts, boolean isCurtailing, long timeMillis) {}

    private final DeviceListener listener;
    private final boolean hasConnection;
    private final Runnable removalListener;
    private final long attachMillis;
    private final AtomicBoolean isRefreshPending = new AtomicBoolean();

    private volatile @Nullable DirectiveState state;
    private volatile @Nullable Directive confirmed;

    /** Until the first sync's answer, a pushed state may be older than one that another process has sent. */
    private volatile boolean hasSynced;

    /** Whether {@link #findDirective} has withheld a curtailment since the listener's last call. */
    private boolean isListenerWaiting;

    /** The regions that have answered with the release of a moved device before {@link #hasSynced}. */
    private List<String> formerRegions = List.of();

    private long effectChangeMillis = Long.MIN_VALUE;
    private @Nullable Measurement measurement;
    private @Nullable Boolean isOptedOut;
    private boolean isReachable = true;

    /** @param hasConnection false if the adapter attaches each enrolled device, so that the destination's process takes a moved one */
    EquipmentAttachment(
            DeviceProfile profile,
            CellClient homeCell,
            LinkContext context,
            DeviceListener listener,
            boolean hasConnection,
            Runnable removalListener) {
        super(profile, homeCell, context);
        this.listener = listener;
        this.hasConnection = hasConnection;
        this.removalListener = removalListener;
        attachMillis = context.thread().getNowMillis();
    }

    @Override
    public DeviceProfile getProfile() {
        return profile;
    }

    @Override
    public Optional<Directive> findDirective() {
        DirectiveState present = readState();
        if (present != null
                && present.directive().isCurtailment()
                && context.thread().getNowMillis() >= present.sendDeadlineMillis()) {
            requestRefresh();
            return Optional.empty();
        }
        return Optional.ofNullable(present).map(DirectiveState::directive);
    }

    @Override
    public Optional<Directive> findLastDirective() {
        return Optional.ofNullable(readState()).map(DirectiveState::directive);
    }

    @Override
    public void confirmDirective(Directive directive) {
        updateStatus(() -> {
            Directive previous = confirmed;
            if (previous == null || !previous.sequenceNumber().isNewerThan(directive.sequenceNumber())) {
                if (previous == null || !Objects.equals(previous.curtailment(), directive.curtailment())) {
                    effectChangeMillis = context.thread().getNowMillis();
                }
                confirmed = directive;
            }
        });
    }

    @Override
    public void reportPower(int powerWatts, boolean isCurtailing, long ageMillis) {
        var reported =
                new Measurement(powerWatts, isCurtailing, context.thread().getNowMillis() - Math.max(0, ageMillis));
        updateStatus(() -> measurement = reported);
    }

    @Override
    public void setReachable(boolean isNowReachable) {
        context.thread().submitTask(() -> {
            if (isReachable != isNowReachable) {
                isReachable = isNowReachable;
                sendStatus(createStatus());
            }
        });
    }

    @Override
    public void setOptedOut(boolean isNowOptedOut) {
        context.thread().submitTask(() -> {
            if (isOptedOut == null || isOptedOut != isNowOptedOut) {
                isOptedOut = isNowOptedOut;
                publishState(state);
                // Only a sync ends an opt-out that has no counter.
                var _ = refreshDirective();
            }
        });
    }

    @Override
    public CompletableFuture<Void> storeReadings(List<Reading> readings) {
        List<ReadingChunk> chunks =
                readings.isEmpty() ? List.of() : ReadingChunk.encodeAll(context.readingIntervalSeconds(), readings);
        return context.thread().submitOperation(() -> new ReadingUpload(this, chunks).sendNextPart());
    }

    @Override
    public CompletableFuture<RegisterSet> mergeRegisters(RegisterSet additions) {
        return context.thread().submitOperation(() -> ReadingUpload.mergeRegisters(this, additions));
    }

    @Override
    public void detachDevice() {
        context.thread().submitTask(this::endAttachment);
    }

    /** Fails while the device is between two regions, neither of which has vouched for its state. */
    CompletableFuture<Void> refreshDirective() {
        return isEnded()
                ? CompletableFuture.completedFuture(null)
                : syncWithPrimary(LinkRequest.Kind.URGENT, () -> createSync().setIsUrgent(true))
                        .thenAccept(answer -> {
                            if (!isEnded() && !answer.response().hasCurrent()) {
                                throw new CellUnavailableException(
                                        "device_id=" + profile.deviceId() + " is moving to another region");
                            }
                        });
    }

    @Override
    void advanceTime(long nowMillis) {
        super.advanceTime(nowMillis);
        DirectiveState present = state;
        if (present != null && present.directive().isCurtailment()) {
            publishState(present);
            if (isListenerWaiting) {
                requestRefresh();
            }
        }
    }

    @Override
    LinkSync.Builder createSync() {
        LinkSync.Builder sync = LinkSync.newBuilder().setStatus(createStatus());
        return hasConnection ? sync.setConnectionAgeMs(context.thread().getNowMillis() - attachMillis) : sync;
    }

    @Override
    void handleState(CurrentState current, long requestSentMillis) {
        LinkCommand command = current.getCommand();
        applyCommand(
                command,
                command.hasReleaseAtMs() ? requestSentMillis : Math.max(requestSentMillis, command.getWriteByMs()));
        if (!hasSynced) {
            // The equipment may hold a newer state of the destination. Only coming back here shows that no region has
            // one.
            if (hasConnection
                    && !current.getDestinationRegion().isEmpty()
                    && !formerRegions.contains(getCell().getRegion())) {
                formerRegions = Stream.concat(
                                formerRegions.stream(), Stream.of(getCell().getRegion()))
                        .toList();
                handleRedirect(current.getDestinationRegion());
                return;
            }
            hasSynced = true;
            notifyListener();
        }
        Directive accepted = confirmed;
        if (current.getIsRemoved()
                && !hasConnection
                && accepted != null
                && findLastDirective().equals(Optional.of(accepted))) {
            removeAttachment(/* isRefused= */ false);
        }
    }

    /** A pushed release has no read barrier, so it does not permit sending the curtailment that it shortens. */
    @Override
    void handlePush(LinkCommand command) {
        applyCommand(command, command.hasReleaseAtMs() ? Long.MIN_VALUE : command.getWriteByMs());
        Directive accepted = confirmed;
        if (accepted != null
                && !new SequenceNumber(command.getEpoch(), command.getIndex()).isNewerThan(accepted.sequenceNumber())) {
            sendStatus(createStatus());
        }
    }

    @Override
    void handleRedirect(String region) {
        if (hasConnection) {
            super.handleRedirect(region);
        } else {
            removeAttachment(/* isRefused= */ false);
        }
    }

    @Override
    void handleRemoval(boolean isRefused) {
        context.thread().submitTask(() -> listener.handleRemoval(this));
        removalListener.run();
    }

    @Override
    void requestHandover() {
        if (hasConnection) {
            context.thread().submitTask(() -> listener.handleHandover(this));
        }
    }

    private void requestRefresh() {
        if (isRefreshPending.compareAndSet(false, true)) {
            context.thread().submitTask(() -> {
                isListenerWaiting = true;
                var _ = refreshDirective().whenComplete((_, _) -> isRefreshPending.set(false));
            });
        }
    }

    private void applyCommand(LinkCommand command, long windowEndMillis) {
        long timeoutMillis = hasConnection && !command.hasReleaseAtMs() ? MAX_TRANSIT_MILLIS : SEND_TIMEOUT_MILLIS;
        publishState(DirectiveState.applyState(
                state,
                LinkCommands.decodeCommand(command).state(),
                windowEndMillis + timeoutMillis,
                findRunningDirective()));
    }

    private void publishState(@Nullable DirectiveState candidate) {
        if (candidate == null) {
            return;
        }
        DirectiveState previous = state;
        DirectiveState next =
                isOver(candidate) || Objects.equals(isOptedOut, true) ? candidate.endCurtailment() : candidate;
        state = next;
        boolean hasChanged = previous == null || !previous.directive().equals(next.directive());
        if (hasSynced
                && (hasChanged || (isListenerWaiting && context.thread().getNowMillis() < next.sendDeadlineMillis()))) {
            notifyListener();
        }
    }

    private void notifyListener() {
        isListenerWaiting = false;
        context.thread().submitTask(() -> {
            if (!isEnded()) {
                listener.handleDirectiveChange(this);
            }
        });
    }

    /** Does not rely on the link's thread, which may be late, to end a curtailment. */
    private @Nullable DirectiveState readState() {
        DirectiveState present = hasSynced ? state : null;
        if (present == null) {
            return isEnded() ? new DirectiveState(Directive.createRelease(SequenceNumber.ZERO, ""), 0, 0) : null;
        }
        return isEnded() || isOver(present) ? present.endCurtailment() : present;
    }

    private boolean isOver(DirectiveState present) {
        return present.directive().isCurtailment()
                && getCell()
                        .findRegionTime()
                        .filter(time -> present.isOver(time.upperMillis(), findRunningDirective() != null))
                        .isPresent();
    }

    private @Nullable Directive findRunningDirective() {
        Directive accepted = confirmed;
        if (accepted == null || !accepted.isCurtailment()) {
            return null;
        }
        long upperMillis =
                getCell().findRegionTime().map(TimeBounds::upperMillis).orElse(Long.MAX_VALUE);
        return upperMillis >= accepted.startMillis() && upperMillis < accepted.endMillis() ? accepted : null;
    }

    private void updateStatus(Runnable update) {
        context.thread().submitTask(() -> {
            update.run();
            sendStatus(createStatus());
        });
    }

    private LinkStatus.Builder createStatus() {
        Directive accepted = confirmed;
        SequenceNumber number = accepted == null ? SequenceNumber.ZERO : accepted.sequenceNumber();
        LinkStatus.Builder status = LinkStatus.newBuilder()
                .setEpoch(number.epoch())
                .setIndex(number.index())
                .setIsCurtailing(findRunningDirective() != null)
                .setIsUnreachable(!isReachable);
        if (isOptedOut != null) {
            status.setIsOptedOut(isOptedOut);
        }
        long ageMillis =
                measurement == null ? Long.MAX_VALUE : context.thread().getNowMillis() - measurement.timeMillis();
        if (measurement != null && ageMillis < 1000L * (PRESENCE_TIMEOUT_SECONDS + profile.refreshSeconds())) {
            status.setPowerW(measurement.powerWatts()).setPowerAgeMs((int) ageMillis);
            if (measurement.timeMillis() > effectChangeMillis && !measurement.isCurtailing()) {
                status.setIsCurtailing(false);
            }
        }
        return status;
    }
}

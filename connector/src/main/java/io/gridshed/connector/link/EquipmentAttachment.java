package io.gridshed.connector.link;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.connector.link.DirectiveState.SendPermit;
import io.gridshed.gateway.link.LinkCommands;
import io.gridshed.gateway.link.SendFences;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Acts as the device for equipment that does not follow the device protocol. Any thread may call its public methods. */
final class EquipmentAttachment extends Attachment implements AttachedDevice {
    /** A commit takes about as long as a sync's read barrier. */
    private static final int MAX_OPT_OUT_SYNC_COUNT = 5;

    private static final int PRESENCE_TIMEOUT_SECONDS = 60;

    private record Measurement(int powerWatts, boolean isCurtailing, long timeMillis) {}

    private final DeviceListener listener;
    private final boolean hasConnection;
    private final Runnable removalListener;
    private final long attachMillis;
    private final RegisterTransfer registerTransfer = new RegisterTransfer(this);

    /** Completes with {@link #hasSynced}. Until then, the cell may be one that the device has left. */
    private final CompletableFuture<Void> firstSync = new CompletableFuture<>();

    private final AtomicBoolean isRefreshPending = new AtomicBoolean();

    private volatile @Nullable DirectiveState state;
    private volatile @Nullable Directive confirmed;

    /** The curtailment that the equipment holds: the confirmed one, or else the one that an earlier attachment has confirmed. */
    private volatile @Nullable Directive held;

    private volatile long earlierContactMillis;
    private volatile int vendorGroupSize;

    /** What an earlier attachment has confirmed. A vendor keeps its state while no process runs. */
    private SequenceNumber inheritedNumber = SequenceNumber.ZERO;

    /** Until the first sync's answer, a pushed state may be older than one that another process has sent. */
    private volatile boolean hasSynced;

    /** Whether {@link #findDirective} has withheld a curtailment since the listener's last call. */
    private boolean isListenerWaiting;

    /** The regions that have answered with the release of a moved device before {@link #hasSynced}. */
    private List<String> formerRegions = List.of();

    private long effectChangeMillis = Long.MIN_VALUE;
    private @Nullable Measurement measurement;
    private final OptOutState optOut = new OptOutState();
    private String exclusion = "";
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
        if (present != null && present.directive().isCurtailment() && !maySend(present)) {
            // Also while a refresh is pending, since a newer state has ended the wait of its predecessor.
            context.thread().submitTask(() -> isListenerWaiting = true);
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
                held = directive.isCurtailment() ? directive : null;
            }
        });
    }

    @Override
    public void withdrawConfirmation() {
        context.thread().submitTask(() -> {
            DirectiveState present = state;
            if (findRunningDirective() != null && present != null) {
                held = null;
                publishState(present.directive().isShortening() ? present.endCurtailment() : present);
                sendStatus(createStatus());
            }
        });
    }

    @Override
    public Optional<Directive> findRunningCurtailment() {
        return Optional.ofNullable(findRunningDirective());
    }

    @Override
    public long getEarlierContactMillis() {
        return earlierContactMillis;
    }

    @Override
    public int getVendorGroupSize() {
        return vendorGroupSize;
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
    public void setExclusion(String reason) {
        context.thread().submitTask(() -> {
            if (!exclusion.equals(reason)) {
                exclusion = reason;
                sendStatus(createStatus());
            }
        });
    }

    @Override
    public void setOptedOut(boolean isOptedOut) {
        // Before the first contact with the cell, the first answer raises the report's time if that is needed.
        updateOptOut(() -> optOut.setCurrentState(
                isOptedOut,
                getCell().findRegionTime().map(TimeBounds::getMiddleMillis).orElse(0L)));
    }

    @Override
    public CompletableFuture<Void> reportOptOut(boolean isOptedOut, long timeMillis) {
        updateOptOut(() -> optOut.addReport(isOptedOut, timeMillis));
        return context.thread().submitOperation(() -> awaitOptOutCommit(MAX_OPT_OUT_SYNC_COUNT));
    }

    @Override
    public CompletableFuture<Void> storeReadings(List<Reading> readings) {
        List<ReadingChunk> chunks =
                readings.isEmpty() ? List.of() : ReadingChunk.encodeAll(context.readingIntervalSeconds(), readings);
        return context.thread().submitOperation(() -> new ReadingUpload(this, chunks).sendNextPart());
    }

    @Override
    public CompletableFuture<RegisterSet> mergeRegisters(RegisterSet additions) {
        return context.thread()
                .submitOperation(() -> firstSync.thenCompose(_ -> registerTransfer.mergeRegisters(additions)));
    }

    @Override
    public boolean isAttached() {
        return !isEnded();
    }

    @Override
    public void detachDevice() {
        context.thread().submitTask(() -> {
            endAttachment();
            failFirstSync();
        });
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
        if (hasVendorGroupChanged(command)
                || (!hasConnection
                        && !profile.hasDeparted()
                        && !current.getDestinationRegion().isEmpty())) {
            // The removal starts a sweep, which announces the new profile.
            removeAttachment(/* isRefused= */ false);
            return;
        }
        if (!hasSynced) {
            inheritState(current);
        }
        if (optOut.mergeCellState(current)) {
            sendStatus(createStatus());
        }
        // The barrier behind a release has no send window, and started after the request.
        long windowEndMillis = command.hasReleaseAtMs()
                ? requestSentMillis + ControlTiming.LONG_SEND_WINDOW.toMillis()
                : Math.max(requestSentMillis, command.getWriteByMs());
        applyCommand(command, createPermit(requestSentMillis, windowEndMillis));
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
            firstSync.complete(null);
            notifyListener();
        }
    }

    /** A pushed release has no read barrier, so it does not permit sending the curtailment that it shortens. */
    @Override
    void handlePush(LinkCommand command) {
        if (hasVendorGroupChanged(command)) {
            // The pushing node may be the stale side, so a read barrier decides.
            var _ = refreshDirective();
            return;
        }
        long windowEndMillis = command.getWriteByMs();
        applyCommand(
                command,
                command.hasReleaseAtMs()
                        ? SendPermit.NONE
                        : createPermit(windowEndMillis - ControlTiming.LONG_SEND_WINDOW.toMillis(), windowEndMillis));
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
        failFirstSync();
    }

    @Override
    void requestHandover() {
        if (hasConnection) {
            context.thread().submitTask(() -> listener.handleHandover(this));
        }
    }

    /** Returns whether the adapter would send {@code command} to a group that is no longer the device's. */
    private boolean hasVendorGroupChanged(LinkCommand command) {
        return !hasConnection
                && !profile.hasDeparted()
                && command.hasVendorGroup()
                && !command.getVendorGroup().equals(profile.vendorGroup());
    }

    private void failFirstSync() {
        firstSync.completeExceptionally(new CellUnavailableException(
                "The attachment of device_id=" + profile.deviceId() + " has ended before its first sync"));
    }

    private void requestRefresh() {
        if (isRefreshPending.compareAndSet(false, true)) {
            context.thread().submitTask(() -> {
                var _ = refreshDirective().whenComplete((_, _) -> isRefreshPending.set(false));
            });
        }
    }

    private SendPermit createPermit(long readMillis, long windowEndMillis) {
        return new SendPermit(
                readMillis,
                windowEndMillis + (hasConnection ? MAX_TRANSIT_MILLIS : SendFences.VENDOR_SEND_TIMEOUT.toMillis()));
    }

    private boolean maySend(DirectiveState present) {
        return present.permit()
                .isValid(context.thread().getNowMillis(), getCell().getSendFenceMillis());
    }

    private void applyCommand(LinkCommand command, SendPermit permit) {
        vendorGroupSize = command.getVendorGroupSize();
        publishState(DirectiveState.applyState(
                state, LinkCommands.decodeCommand(command).state(), permit, findRunningDirective()));
    }

    /** Continues from what earlier attachments have reported, so that a restart or a reconnect ends no ramp. */
    private void inheritState(CurrentState current) {
        var number = new SequenceNumber(
                current.getCommand().getEpoch(), current.getCommand().getIndex());
        earlierContactMillis = current.getHeardMs();
        if (!hasConnection && current.getConfirmedIndex() > 0) {
            inheritedNumber = new SequenceNumber(number.epoch(), current.getConfirmedIndex());
        }
        if (current.hasRunningCommand()) {
            DesiredState running =
                    LinkCommands.decodeCommand(current.getRunningCommand()).state();
            held = DirectiveState.applyState(null, running, SendPermit.NONE, null)
                    .directive();
            DirectiveState pushed = state;
            // A push of the same state was applied without the running curtailment.
            if (pushed != null && !pushed.directive().sequenceNumber().isNewerThan(number)) {
                state = null;
            }
        }
    }

    private CompletableFuture<Void> awaitOptOutCommit(int remainingSyncCount) {
        if (!optOut.isUncommitted()) {
            return CompletableFuture.completedFuture(null);
        }
        if (remainingSyncCount == 0 || isEnded()) {
            throw new CellUnavailableException(
                    "The cell has not committed the opt-out of device_id=" + profile.deviceId());
        }
        return refreshDirective().thenCompose(_ -> awaitOptOutCommit(remainingSyncCount - 1));
    }

    private void updateOptOut(BooleanSupplier update) {
        context.thread().submitTask(() -> {
            if (update.getAsBoolean()) {
                publishState(state);
                sendStatus(createStatus());
                // A node may drop a status, and a sync is repeated.
                var _ = refreshDirective();
            }
        });
    }

    private void publishState(@Nullable DirectiveState candidate) {
        if (candidate == null) {
            return;
        }
        DirectiveState previous = state;
        DirectiveState next = isOver(candidate) || optOut.isOptedOut() ? candidate.endCurtailment() : candidate;
        state = next;
        boolean hasChanged = previous == null || !previous.directive().equals(next.directive());
        if (hasSynced && (hasChanged || (isListenerWaiting && maySend(next)))) {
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
            return isEnded()
                    ? new DirectiveState(Directive.createRelease(SequenceNumber.ZERO, ""), 0, SendPermit.NONE)
                    : null;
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
        Directive accepted = held;
        if (accepted == null) {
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
        SequenceNumber number = accepted == null ? inheritedNumber : accepted.sequenceNumber();
        // The cell presumes that a silent device still sheds, so an excluded one reports until its release.
        boolean isAssigned = accepted != null
                && accepted.isCurtailment()
                && findLastDirective().filter(Directive::isCurtailment).isPresent();
        LinkStatus.Builder status = LinkStatus.newBuilder()
                .setEpoch(number.epoch())
                .setIndex(number.index())
                .setIsCurtailing(findRunningDirective() != null)
                .setIsUnreachable(!isReachable || (!exclusion.isEmpty() && !isAssigned))
                .setExclusion(exclusion);
        optOut.addToStatus(status);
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

package io.gridshed.connector.vtn;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One device, as the VEN has been served it and has reported it. An answer to a poll can be lost, so only a reported change shows what the
 * VEN holds. Thread-safe.
 */
final class VenResource {
    /** A device without a meter has no {@code refresh_s}, and still reports its state. */
    private static final long MIN_REPORT_TIMEOUT_MILLIS = 1_200_000;

    /** A VEN reports a change of state within this time. */
    private static final long MAX_STATE_DELAY_MILLIS = 60_000;

    final AttachedDevice attachment;

    private @Nullable Directive served;
    /** When the VEN was first served {@link #served}, or a directive that it only extends. */
    private long servedMillis;

    private boolean hasReadDirective;

    /** The newest curtailment that any process may have served, as far as this one knows. */
    private @Nullable Directive lastCurtailment;

    /** When this process read {@link #lastCurtailment}, or one that it only extends. */
    private long curtailmentMillis;

    /** Whether the device has been reported under {@link #lastCurtailment}. Until then, a normal state may precede its start. */
    private boolean hasStarted;

    private boolean isReleased;
    private long stateMillis;
    private long contactMillis;
    private boolean hasError;
    private long powerMillis;
    private @Nullable Boolean isCurtailing;

    VenResource(AttachedDevice attachment) {
        this.attachment = attachment;
    }

    /** Returns the value of an event's {@code targets} that covers the device. */
    String getTarget() {
        DeviceProfile profile = attachment.getProfile();
        return profile.vendorGroup().isEmpty() ? "device:" + profile.deviceId() : "group:" + profile.vendorGroup();
    }

    synchronized void recordDirective(Directive directive, long nowMillis) {
        if (!hasReadDirective) {
            hasReadDirective = true;
            lastCurtailment = attachment.findRunningCurtailment().orElse(null);
            hasStarted = lastCurtailment != null;
        }
        if (directive.isCurtailment() && !directive.isShortening()) {
            if (lastCurtailment == null || isReleased || !isSameStart(lastCurtailment, directive)) {
                curtailmentMillis = nowMillis;
                hasStarted = false;
            }
            lastCurtailment = directive;
        }
        isReleased = !directive.isCurtailment();
    }

    /** @param isListed whether an event of the answer covers the device */
    synchronized void recordServed(Directive directive, boolean isListed, long nowMillis) {
        recordDirective(directive, nowMillis);
        if (served == null || !isExtension(served, directive)) {
            servedMillis = nowMillis;
        }
        served = isListed == directive.isCurtailment() ? directive : null;
        // A renewal changes no state, so the VEN need not report one. If it misses the renewal, it reports the end.
        if (isListed
                && attachment
                        .findRunningCurtailment()
                        .filter(running -> isExtension(running, directive))
                        .isPresent()) {
            attachment.confirmDirective(directive);
        }
    }

    /** Applies an {@code OPERATING_STATE}. Only one from after the directive was served confirms it. */
    synchronized void recordState(String state, long timeMillis) {
        if (timeMillis < stateMillis) {
            return;
        }
        stateMillis = timeMillis;
        recordContact(timeMillis);
        hasError = state.contains("ERROR");
        // An earlier process has had the states from before this time.
        if (hasError || timeMillis < attachment.getEarlierContactMillis() - MAX_STATE_DELAY_MILLIS) {
            return;
        }
        boolean isNormal = state.endsWith("OPTED_OUT") || state.endsWith("NORMAL");
        isCurtailing = !isNormal;
        if (isNormal) {
            attachment.withdrawConfirmation();
        } else if (timeMillis
                >= Math.max(curtailmentMillis, lastCurtailment == null ? 0 : lastCurtailment.startMillis())) {
            hasStarted = true;
        }
        if (served != null
                && timeMillis >= servedMillis
                && (served.isCurtailment()
                        ? state.endsWith(
                                served.curtailment() instanceof Action.Precondition ? "HEIGHTENED" : "CURTAILED")
                        : isNormal && timeMillis >= computeReleaseProofMillis(served))) {
            attachment.confirmDirective(served);
        }
    }

    synchronized void recordContact(long timeMillis) {
        contactMillis = Math.max(contactMillis, timeMillis);
    }

    synchronized void recordPower(int powerWatts, long timeMillis, long nowMillis) {
        recordContact(timeMillis);
        if (timeMillis >= powerMillis) {
            powerMillis = timeMillis;
            attachment.reportPower(
                    powerWatts,
                    isCurtailing == null ? attachment.findRunningCurtailment().isPresent() : isCurtailing,
                    nowMillis - timeMillis);
        }
    }

    synchronized void reportReachability(boolean isVenPolling, long nowMillis) {
        long timeoutMillis = Math.max(
                MIN_REPORT_TIMEOUT_MILLIS, 1000L * attachment.getProfile().refreshSeconds());
        attachment.setReachable(isVenPolling
                && !hasError
                && nowMillis - Math.max(contactMillis, attachment.getEarlierContactMillis()) < timeoutMillis);
    }

    /** Returns the time from which a normal state shows that the VEN holds no curtailment, even if it has missed every poll. */
    private long computeReleaseProofMillis(Directive release) {
        if (lastCurtailment != null
                && (release.eventId().isEmpty() || release.eventId().equals(lastCurtailment.eventId()))) {
            return hasStarted ? 0 : Math.max(lastCurtailment.startMillis(), servedMillis) + MAX_STATE_DELAY_MILLIS;
        }
        // Another process may have served a curtailment with any start within its lease.
        return (lastCurtailment == null && hasStarted) || release.eventId().isEmpty()
                ? 0
                : servedMillis + ControlTiming.MAX_LEASE.toMillis();
    }

    private static boolean isSameStart(Directive older, Directive newer) {
        return Objects.equals(older.curtailment(), newer.curtailment())
                && older.eventId().equals(newer.eventId())
                && older.startMillis() == newer.startMillis();
    }

    private static boolean isExtension(Directive older, Directive newer) {
        return isSameStart(older, newer) && older.endMillis() <= newer.endMillis();
    }
}

package io.gridshed.connector.vtn;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One device, as the VEN has been served it and has reported it. Thread-safe. */
final class VenResource {
    /** A device without a meter has no {@code refresh_s}, and still reports its state. */
    private static final long MIN_REPORT_TIMEOUT_MILLIS = 1_200_000;

    final AttachedDevice attachment;

    private @Nullable Directive served;
    /** When the VEN was first served {@link #served}, or a directive that it only extends. */
    private long servedMillis;

    private long stateMillis;
    private boolean hasError;
    private long powerMillis;
    private boolean isCurtailing;

    VenResource(AttachedDevice attachment) {
        this.attachment = attachment;
    }

    /** Returns the value of an event's {@code targets} that covers the device. */
    String getTarget() {
        DeviceProfile profile = attachment.getProfile();
        return profile.vendorGroup().isEmpty() ? "device:" + profile.deviceId() : "group:" + profile.vendorGroup();
    }

    synchronized void recordServed(Directive directive, long nowMillis) {
        if (served == null || !isExtension(served, directive)) {
            servedMillis = nowMillis;
        }
        served = directive;
    }

    /** Applies an {@code OPERATING_STATE}. Only one from after the directive was served confirms it. */
    synchronized void recordState(String state, long timeMillis) {
        if (timeMillis < stateMillis) {
            return;
        }
        stateMillis = timeMillis;
        hasError = state.contains("ERROR");
        if (hasError) {
            return;
        }
        boolean isOptedOut = state.endsWith("OPTED_OUT");
        boolean isNormal = isOptedOut || state.endsWith("NORMAL");
        isCurtailing = !isNormal;
        attachment.setOptedOut(isOptedOut);
        if (served != null
                && timeMillis >= servedMillis
                && (served.isCurtailment()
                        ? state.endsWith(
                                served.curtailment() instanceof Action.Precondition ? "HEIGHTENED" : "CURTAILED")
                        : isNormal)) {
            attachment.confirmDirective(served);
        }
    }

    synchronized void recordPower(int powerWatts, long timeMillis, long nowMillis) {
        if (timeMillis >= powerMillis) {
            powerMillis = timeMillis;
            attachment.reportPower(powerWatts, isCurtailing, nowMillis - timeMillis);
        }
    }

    synchronized void reportReachability(boolean isVenPolling, long nowMillis) {
        long timeoutMillis = Math.max(
                MIN_REPORT_TIMEOUT_MILLIS, 1000L * attachment.getProfile().refreshSeconds());
        attachment.setReachable(isVenPolling && !hasError && nowMillis - stateMillis < timeoutMillis);
    }

    private static boolean isExtension(Directive older, Directive newer) {
        return Objects.equals(older.curtailment(), newer.curtailment())
                && older.eventId().equals(newer.eventId())
                && older.startMillis() == newer.startMillis()
                && older.endMillis() <= newer.endMillis();
    }
}

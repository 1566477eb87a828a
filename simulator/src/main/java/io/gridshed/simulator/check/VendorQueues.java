package io.gridshed.simulator.check;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import org.jspecify.annotations.Nullable;

/**
 * The last command that a vendor has accepted for each of its devices, which a {@code transmitted} row records. The
 * bounds of docs/reference/vendor-clouds.md end there.
 */
final class VendorQueues {
    /** The adapter's timeout of 5 s, plus the 30 s in which a vendor may still process the request. */
    private static final long REQUEST_LIFETIME_MICROS = 35 * RunFacts.MICROS_PER_SECOND;

    private final RunFacts facts;
    private final @Nullable DeviceLogRow[] lastRows;
    /** The first row with the highest sequence number. */
    private final @Nullable DeviceLogRow[] newestRows;

    /** The vendor keeps no command for such a device. {@link ExemptionChecker} checks that it is not curtailed. */
    private final boolean[] isOptedOut;

    VendorQueues(RunFacts facts) {
        this.facts = facts;
        isOptedOut = new boolean[facts.devices.getCount()];
        lastRows = new DeviceLogRow[facts.devices.getCount()];
        newestRows = new DeviceLogRow[facts.devices.getCount()];
    }

    boolean containsDevice(int device) {
        return facts.devices.getAttributes(device).transport().equals(ConnectorConfig.VENDOR_CLOUD_KIND);
    }

    void applyRow(int device, DeviceLogRow row) {
        if (row.kind() == DeviceLogKind.OPTED_OUT || row.kind() == DeviceLogKind.OPTED_IN) {
            isOptedOut[device] = row.kind() == DeviceLogKind.OPTED_OUT;
            lastRows[device] = null;
        } else if (row.kind() == DeviceLogKind.TRANSMITTED && containsDevice(device)) {
            lastRows[device] = isOptedOut[device] ? null : row;
            newestRows[device] = compareRows(row, newestRows[device]) > 0 ? row : newestRows[device];
        }
    }

    /** Returns whether the accepted {@code row} was certainly sent after a newer command. */
    boolean isSentOutOfOrder(int device, DeviceLogRow row) {
        DeviceLogRow newest = newestRows[device];
        return newest != null
                && compareRows(row, newest) < 0
                && row.timeMicros() - row.lagMicros() > newest.timeMicros() + REQUEST_LIFETIME_MICROS;
    }

    /**
     * Returns until when the vendor may accept a curtailment whose cancel was acknowledged at {@code cancelMicros}. Only a
     * process that was paused before then, perhaps between its last check and its write, extends that time.
     */
    long findAcceptanceDeadline(int device, long cancelMicros) {
        long lastWriteMicros = facts.faults.findEndOfPause(
                facts.devices.getRegions(device),
                facts.devices.getAttributes(device).getConnectorName(),
                cancelMicros);
        return LongMath.saturatedAdd(lastWriteMicros, REQUEST_LIFETIME_MICROS);
    }

    /** Returns the event of the last accepted command, if that is a curtailment. */
    @Nullable
    EventFacts findCurtailingEvent(int device) {
        DeviceLogRow last = lastRows[device];
        LoggedCommand command = last == null ? null : last.command();
        return command != null && command.isCurtailment() ? facts.findEvent(command.eventId()) : null;
    }

    /** Returns whether the vendor still had an unexpired curtailment when its release was due. */
    boolean isReleaseOverdue(int device, long acknowledgedMicros, long nowMicros) {
        DeviceLogRow last = lastRows[device];
        LoggedCommand command = last == null ? null : last.command();
        return command != null
                && command.isCurtailment()
                && nowMicros > acknowledgedMicros
                && Math.min(nowMicros, command.expiresAtMicros()) > findReleaseDeadline(device, acknowledgedMicros);
    }

    private long findReleaseDeadline(int device, long acknowledgedMicros) {
        return facts.faults.findEndOfCumulativeService(
                facts.devices.getRegions(device),
                facts.devices.getAttributes(device).getConnectorName(),
                acknowledgedMicros,
                RunFacts.RELEASE_TIMEOUT_MICROS);
    }

    private static int compareRows(DeviceLogRow row, @Nullable DeviceLogRow other) {
        LoggedCommand command = other == null ? null : other.command();
        return command == null ? 1 : requireNonNull(row.command()).compareSequence(command.epoch(), command.index());
    }
}

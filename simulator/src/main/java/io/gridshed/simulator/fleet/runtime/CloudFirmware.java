package io.gridshed.simulator.fleet.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.gridshed.connector.cloud.VendorApi.BatchCommand;
import io.gridshed.connector.cloud.VendorApi.DeviceState;
import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.cloud.CloudEquipment;
import io.gridshed.simulator.fleet.cloud.VendorCloud;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.random.RandomStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A device behind a vendor's cloud, and the cloud's queue for it, which holds the last accepted command. Neither compares
 * sequence numbers. In the history, a command is transmitted when the cloud accepts it.
 */
final class CloudFirmware implements VendorFirmware, CloudEquipment {
    /** The cloud notices a lost device after this time. */
    private static final long OFFLINE_TIMEOUT_MICROS = 60_000_000;

    private final SimulatedDevice device;
    private final String deviceId;
    private final @Nullable String groupId;
    private final VendorCloud cloud;
    private final EventLoop loop;
    private final RandomStream random;
    private final CloudMeter meter;

    private @Nullable Schedule accepted;
    private @Nullable DesiredState queued;
    private long deliveryMillis;
    /** A release names no event, so the history gives it that of the last curtailment. */
    private String lastEventId = "";

    private @Nullable Schedule held;
    private @Nullable DesiredState heldState;
    private boolean isCurtailing;
    private boolean isOnline;
    private boolean isOptedOut;

    private CloudFirmware(SimulatedDevice device, int deviceNumber, Population population, VendorCloud cloud) {
        this.device = device;
        this.cloud = cloud;
        deviceId = Population.formatDeviceId(deviceNumber);
        groupId = Strings.emptyToNull(population.getVendorGroup(deviceNumber));
        loop = device.context.loop();
        random = new RandomStream(population.getDefinition().seed(), deviceNumber, "cloud_delay");
        meter = new CloudMeter(
                device,
                deviceId,
                Math.max(
                        population.getDefinition().telemetry().historyHours(),
                        cloud.getSettings().computeRefreshSeconds() / 3600.0));
    }

    static void installFirmware(SimulatedDevice device, int deviceNumber, FleetBlueprint blueprint) {
        Population population = blueprint.options().population();
        VendorCloud cloud = blueprint.clouds().getCloud(population.getVendorCloud(deviceNumber));
        var firmware = new CloudFirmware(device, deviceNumber, population, cloud);
        device.installFirmware(firmware);
        cloud.addDevice(firmware.toState(), firmware);
    }

    @Override
    public CompletableFuture<?> acceptCommand(BatchCommand command, SequenceNumber reference) {
        return loop.submitCall(() -> {
            queueCommand(command, reference);
            cloud.publishState(toState());
            device.wakeUp();
            return true;
        });
    }

    @Override
    public CompletableFuture<UsageSeries> readUsage(long fromMillis, long untilMillis) {
        return loop.submitCall(() -> meter.readUsage(fromMillis, untilMillis));
    }

    @Override
    public void bootFirmware() {
        notifyLinkChange();
        if (!device.hasMeter()) {
            device.onSyncCompleted(device.getDeviceMillis());
        }
    }

    @Override
    public boolean usesReadingBuffer() {
        return false;
    }

    @Override
    public void cutPower() {
        setCurtailing(false);
    }

    @Override
    public void notifyLinkChange() {
        if (device.isLinkUp()) {
            loop.scheduleAction(0, () -> {
                device.recorder.recordContact();
                device.recorder.recordCompletedSync();
            });
        }
        loop.scheduleAction(device.isLinkUp() ? 0 : OFFLINE_TIMEOUT_MICROS, () -> {
            if (isOnline != device.isLinkUp()) {
                isOnline = device.isLinkUp();
                cloud.publishState(toState());
            }
            device.wakeUp();
        });
    }

    @Override
    public boolean setOptedOut(boolean newIsOptedOut) {
        if (isOptedOut == newIsOptedOut) {
            return false;
        }
        isOptedOut = newIsOptedOut;
        setCurtailing(false);
        accepted = null;
        queued = null;
        held = null;
        cloud.publishState(toState());
        return true;
    }

    @Override
    public void advanceTime() {
        long nowMillis = loop.getNowMillis();
        meter.meterIntervals();
        DesiredState command = queued;
        if (command != null && command.isCurtailment() && nowMillis >= command.expiresAtMillis()) {
            queued = null;
            accepted = held;
            cloud.publishState(toState());
        } else if (command != null && device.isLinkUp() && nowMillis >= deliveryMillis) {
            applyCommand(command);
        }
        setCurtailing(held != null && nowMillis >= held.startMillis() && nowMillis < getStopMillis(held));
    }

    @Override
    public long getNextDeadlineMillis() {
        long deadlineMillis = queued != null && device.isLinkUp() ? deliveryMillis : Long.MAX_VALUE;
        if (held == null || loop.getNowMillis() >= getStopMillis(held)) {
            return deadlineMillis;
        }
        return Math.min(deadlineMillis, isCurtailing ? getStopMillis(held) : held.startMillis());
    }

    private void queueCommand(BatchCommand command, SequenceNumber reference) {
        Schedule schedule = command.schedule();
        lastEventId = schedule == null ? lastEventId : schedule.eventId();
        if (queued == null) {
            deliveryMillis = loop.getNowMillis()
                    + (long) (1000 * cloud.getSettings().commandDelaySeconds().drawValue(random));
        }
        DesiredState state = schedule == null
                ? new DesiredState(
                        reference,
                        lastEventId,
                        0,
                        new Action.Release(command.releaseAtMillis()),
                        ComfortLimit.APPLIANCE_DEFAULT,
                        0,
                        0)
                : new DesiredState(
                        reference,
                        schedule.eventId(),
                        0,
                        schedule.action(),
                        schedule.comfortLimit(),
                        schedule.startMillis(),
                        schedule.endMillis());
        device.recorder.logTransmitted(state, 0, /* inputLagMicros= */ 0);
        if (!isOptedOut) {
            queued = state;
            accepted = schedule != null || held == null
                    ? schedule
                    : held.withEnd(Math.min(held.endMillis(), command.releaseAtMillis()));
        }
    }

    private void applyCommand(DesiredState command) {
        // Only a renewal or a later release continues the running curtailment.
        if (held == null || accepted == null || !accepted.equals(held.withEnd(accepted.endMillis()))) {
            setCurtailing(false);
        }
        device.onStateApplied(device.getDeviceMillis(), command);
        device.recorder.logConfirmed(requireNonNull(device.recorder.getCommandToConfirm()));
        queued = null;
        held = accepted;
        heldState = command;
        cloud.publishState(toState());
    }

    private void setCurtailing(boolean shouldCurtail) {
        DesiredState state = heldState;
        if (shouldCurtail && !isCurtailing && (state == null || !state.isCurtailment())) {
            // A release starts nothing.
            held = null;
            accepted = queued == null ? null : accepted;
            cloud.publishState(toState());
        } else if (shouldCurtail != isCurtailing) {
            isCurtailing = shouldCurtail;
            meter.setCurtailing(shouldCurtail);
            if (shouldCurtail) {
                device.startCurtailment(device.getDeviceMillis(), requireNonNull(state));
            } else {
                device.endCurtailment(device.getDeviceMillis());
            }
        }
    }

    /** The device's timers have a resolution of 1 s, and it rounds an end down. */
    private static long getStopMillis(Schedule schedule) {
        return schedule.endMillis() - 1000;
    }

    private DeviceState toState() {
        return new DeviceState(deviceId, groupId, isOnline, isOptedOut, accepted, queued == null);
    }
}

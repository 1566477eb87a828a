package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.random.RandomStream;
import java.util.BitSet;
import java.util.function.Consumer;

/** Performs one timeline step on the devices of one group. */
final class GroupSteps {
    /** Paces a step without {@code spread_s}, so that it does not delay the group's other work by its whole length. */
    private static final int DEVICE_INTERVAL_MICROS = 2;

    private final GroupContext context;
    private final SimulatedDevice[] devices;
    private final int[] deviceNumbers;
    private final StepInstance instance;

    GroupSteps(GroupContext context, SimulatedDevice[] devices, int[] deviceNumbers, StepInstance instance) {
        this.context = context;
        this.devices = devices;
        this.deviceNumbers = deviceNumbers;
        this.instance = instance;
    }

    void startStep(DeviceStep step, BitSet slots) {
        long nowMicros = context.loop().getNowMicros();
        switch (step) {
            case DeviceStep.Disconnect disconnect ->
                scheduleActions(disconnect, slots, device -> disconnectDevice(device, disconnect));
            case DeviceStep.Reconnect reconnect ->
                scheduleActions(reconnect, slots, device -> {
                    device.addHistory(context.readings().countIntervals(reconnect.backlogHours()));
                    device.reconnectLink(instance.startMicros());
                });
            case DeviceStep.Reboot reboot ->
                scheduleActions(
                        reboot,
                        slots,
                        device -> device.rebootDevice(reboot.mode(), toMicros(reboot.downtimeSeconds())));
            case DeviceStep.OptOutLocally optOut ->
                scheduleActions(optOut, slots, device -> device.optOut(toMicros(optOut.durationSeconds())));
            case DeviceStep.InjectReadingFaults faults -> {
                long untilMicros =
                        faults.durationSeconds() == 0 ? Long.MAX_VALUE : nowMicros + toMicros(faults.durationSeconds());
                scheduleActions(faults, slots, device -> device.readings.injectFault(faults.fault(), untilMicros));
            }
            // The fleet runs this step, since a cloud spans its groups.
            case DeviceStep.InterruptVendorCloud _ -> {}
            case DeviceStep.HoldMessages hold ->
                context.network().addHold(instance.name(), new MessageHold(hold, slots, nowMicros));
            case DeviceStep.ReleaseMessages release ->
                context.network()
                        .releaseHold(
                                release.messages(),
                                release.order(),
                                new RandomStream(instance.seed(), deviceNumbers[0], "release_order"));
            // A step moves the wall clock, which the agent has no means to read. It only interrupts the agent's sleep.
            case DeviceStep.StepClock clockStep -> scheduleActions(clockStep, slots, SimulatedDevice::wakeUp);
        }
    }

    private void disconnectDevice(SimulatedDevice device, DeviceStep.Disconnect step) {
        device.disconnectLink(step.mode());
        device.addHistory(context.readings().countIntervals(step.backlogHours()));
        if (step.downtimeSeconds() > 0) {
            context.loop()
                    .scheduleAction(
                            toMicros(step.downtimeSeconds()), () -> device.reconnectLink(instance.startMicros()));
        }
    }

    private void scheduleActions(DeviceStep.OnDevices step, BitSet slots, Consumer<SimulatedDevice> action) {
        long spreadMicros =
                Math.max(toMicros(step.spreadSeconds()), (long) DEVICE_INTERVAL_MICROS * slots.cardinality());
        slots.stream().forEach(slot -> {
            double uniform = RandomStream.drawUniform(instance.seed(), deviceNumbers[slot], "step_offset");
            context.loop().scheduleAction((long) (uniform * (double) spreadMicros), () -> action.accept(devices[slot]));
        });
    }

    private static long toMicros(double seconds) {
        return (long) (seconds * 1e6);
    }
}

package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.fleet.step.DeviceStep.Direction;
import io.gridshed.simulator.fleet.step.DeviceStep.HoldMode;
import io.gridshed.simulator.fleet.step.DeviceStep.ReleaseOrder;
import io.gridshed.simulator.fleet.timer.TaskWheel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The messages that one {@code hold_messages} step has captured in one group. */
final class MessageHold {
    /** Messages beyond this mean number per device are lost. */
    private static final int MAX_MESSAGES_PER_DEVICE = 256;

    private final DeviceStep.HoldMessages step;
    private final BitSet deviceSlots;
    private final long captureEndMicros;
    private final long capacity;
    private final List<TaskWheel.Task> messages = new ArrayList<>();

    MessageHold(DeviceStep.HoldMessages step, BitSet deviceSlots, long nowMicros) {
        this.step = step;
        this.deviceSlots = deviceSlots;
        captureEndMicros =
                step.durationSeconds() == 0 ? Long.MAX_VALUE : nowMicros + (long) (step.durationSeconds() * 1e6);
        capacity = (long) MAX_MESSAGES_PER_DEVICE * deviceSlots.cardinality();
    }

    HoldMode getMode() {
        return step.mode();
    }

    boolean capturesMessage(int deviceSlot, Direction direction, long nowMicros) {
        return nowMicros < captureEndMicros
                && (step.direction() == Direction.BOTH || step.direction() == direction)
                && deviceSlots.get(deviceSlot);
    }

    void addMessage(TaskWheel.Task delivery) {
        if (messages.size() < capacity) {
            messages.add(delivery);
        }
    }

    List<TaskWheel.Task> sortMessages(ReleaseOrder order, RandomGenerator random) {
        return switch (order) {
            case ORIGINAL -> messages;
            case REVERSE -> messages.reversed();
            case SHUFFLED -> {
                Collections.shuffle(messages, random);
                yield messages;
            }
        };
    }
}

package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time, and a link with loss, duplication and delay between one home and its nodes. */
final class TestNetwork {
    /** Region time at the start of a test: 10 s after a point of the reading grid. */
    static final long START_MILLIS = 1_800_000_010_000L;

    private record Task(long timeMillis, long order, Runnable action) {}

    final SplittableRandom random;
    final Map<NodeAddress, TestNode> nodes = new HashMap<>();
    long nowMillis = START_MILLIS;
    double lossProbability;
    double duplicationProbability;
    int minDelayMillis = 40;
    int maxDelayMillis = 40;

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeMillis).thenComparingLong(Task::order));
    private long nextOrder;
    private PoorLink poorUplink;
    private PoorLink poorDownlink;

    TestNetwork(long seed) {
        random = new SplittableRandom(seed);
    }

    void scheduleTask(long timeMillis, Runnable action) {
        tasks.add(new Task(Math.max(timeMillis, nowMillis), nextOrder++, action));
    }

    /** Replaces the uniform loss and delay. */
    void usePoorLink() {
        poorUplink = new PoorLink(random);
        poorDownlink = new PoorLink(random);
    }

    void transmitDatagram(boolean isUplink, int length, Runnable delivery) {
        PoorLink link = isUplink ? poorUplink : poorDownlink;
        for (int copies = random.nextDouble() < duplicationProbability ? 2 : 1; copies > 0; copies--) {
            if (link == null ? random.nextDouble() >= lossProbability : !link.drawLoss()) {
                int delayMillis = link == null
                        ? random.nextInt(minDelayMillis, maxDelayMillis + 1)
                        : link.drawDelayMillis(length);
                scheduleTask(nowMillis + delayMillis, delivery);
            }
        }
    }

    /** Delivers reliably and in order, as TCP does. */
    void transmitSegment(Runnable delivery) {
        scheduleTask(nowMillis + 40, delivery);
    }

    void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    /** Returns the time that passed, which is {@code timeoutMillis} if the condition never held. */
    long runUntil(BooleanSupplier condition, long timeoutMillis) {
        long startMillis = nowMillis;
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.peek().timeMillis() > startMillis + timeoutMillis) {
                nowMillis = startMillis + timeoutMillis;
                break;
            }
            Task task = tasks.remove();
            nowMillis = task.timeMillis();
            task.action().run();
        }
        return nowMillis - startMillis;
    }
}

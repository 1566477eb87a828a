package io.gridshed.simulator.fleet.link;

import io.gridshed.registry.time.TimerWheel;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.random.RandomStream;
import java.util.function.IntConsumer;

/** Takes the links of an event loop's homes down and up at random. Not thread-safe. */
public final class HomeOutages {
    private static final double MILLIS_PER_HOUR = 3_600_000;

    private final long seed;
    private final NetworkSettings.Outages settings;
    private final int[] homes;
    private final Listener listener;
    /** An odd count means that the link is down. */
    private final int[] transitionCounts;

    private final TimerWheel transitions;
    private final IntConsumer transitionHandler = this::toggleLink;
    private long tick;

    /** Is told of each transition. */
    public interface Listener {
        /** @param homeSlot an index into the constructor's {@code homes} */
        void setOutage(int homeSlot, boolean isDown);
    }

    public HomeOutages(long seed, NetworkSettings.Outages settings, int[] homes, long firstTick, Listener listener) {
        this.seed = seed;
        this.settings = settings;
        this.homes = homes;
        this.listener = listener;
        transitionCounts = new int[homes.length];
        transitions = new TimerWheel(1, TimerWheel.MAX_BUCKET_COUNT, firstTick - 1);
        tick = firstTick;
        for (int homeSlot = 0; homeSlot < homes.length; homeSlot++) {
            scheduleTransition(homeSlot);
        }
    }

    public void runNextTick() {
        transitions.runNextTick(transitionHandler);
        tick++;
    }

    private void toggleLink(int homeSlot) {
        transitionCounts[homeSlot]++;
        listener.setOutage(homeSlot, transitionCounts[homeSlot] % 2 == 1);
        scheduleTransition(homeSlot);
    }

    private void scheduleTransition(int homeSlot) {
        int count = transitionCounts[homeSlot];
        var random = new RandomStream(seed, (long) count << Integer.SIZE | homes[homeSlot], "outage");
        double delayMillis = count % 2 == 1
                ? 1000 * settings.durationSeconds().drawValue(random)
                : MILLIS_PER_HOUR * random.nextExponential() / settings.ratePerHour();
        // The conversion saturates at NO_DEADLINE when the rate is 0.
        transitions.setDeadline(homeSlot, (long) (tick + delayMillis));
    }
}

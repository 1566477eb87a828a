package io.gridshed.simulator.fleet.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.coap.Coap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DatagramWheelTest {
    private record Entry(long tick, int slot, int route, Object attachment, ByteBuffer bytes) {}

    /** The ticks cross the range of an int, and some delays exceed a turn of the wheel. */
    @Test
    void returnsEachEntryUnchangedAtItsTick() {
        var random = new Random(1);
        long firstTick = (1L << 32) - 1000;
        var wheel = new DatagramWheel(firstTick);
        List<Entry> expected = new ArrayList<>();
        List<Entry> collected = new ArrayList<>();
        for (long tick = firstTick; tick < firstTick + 45_000; tick++) {
            for (int count = tick < firstTick + 2000 ? 20 : 0; count > 0; count--) {
                long dueTick = tick - 3 + random.nextInt(count == 1 ? 40_000 : 50);
                byte[] bytes = new byte[random.nextInt(count == 2 ? Coap.MAX_DATAGRAM_LENGTH + 1 : 100)];
                random.nextBytes(bytes);
                var entry = new Entry(
                        Math.max(tick, dueTick),
                        expected.size(),
                        random.nextInt(),
                        count % 2 == 0 ? null : new Object(),
                        ByteBuffer.wrap(bytes));
                wheel.addEntry(dueTick, entry.slot(), entry.route(), entry.attachment(), bytes, 0, bytes.length);
                expected.add(entry);
            }
            int dueCount = wheel.collectNextTick();
            assertThat(wheel.getDuePositions().size()).isEqualTo(dueCount);
            for (int position : wheel.getDuePositions()) {
                int offset = wheel.getOffset(position);
                collected.add(new Entry(
                        tick,
                        wheel.getSlot(position),
                        wheel.getRoute(position),
                        wheel.takeAttachment(position),
                        ByteBuffer.wrap(
                                Arrays.copyOfRange(wheel.getArray(), offset, offset + wheel.getLength(position)))));
            }
            wheel.releaseDueEntries();
        }

        collected.sort(Comparator.comparingInt(Entry::slot));
        assertThat(collected).isEqualTo(expected);
    }
}

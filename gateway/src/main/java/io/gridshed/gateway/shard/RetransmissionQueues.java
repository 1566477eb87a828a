package io.gridshed.gateway.shard;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Remembers which pushes await their timeout, in one FIFO queue per timeout. An entry is the time of a batch and a bit for each of
 * 32 slots, so nothing is cancelled: at its expiry, one operation removes all that have been confirmed.
 */
final class RetransmissionQueues {
    private static final int[] TIMEOUTS_MILLIS = {
        150, 200, 300, 400, 600, 800, 1200, 1600, 2400, 3200, 4800, 6400, 10_000
    };

    /** Takes a slot that is not confirmed. A later transmission may have replaced the one at {@code sentMillis}. */
    interface TimeoutHandler {
        void handleTimeout(int slot, int sentMillis);
    }

    /** An entry is three elements: the low bits of its time, a word index of {@link SlotSet}, and that word's bits. */
    private final IntDeque[] queues =
            IntStream.of(TIMEOUTS_MILLIS).mapToObj(_ -> new IntDeque()).toArray(IntDeque[]::new);

    private final SlotSet confirmedSlots;
    private final TimeoutHandler handler;

    RetransmissionQueues(SlotSet confirmedSlots, TimeoutHandler handler) {
        this.confirmedSlots = confirmedSlots;
        this.handler = handler;
    }

    /** @param timeoutMillis is rounded up by at most a half, and limited to 10 s */
    void addPush(int slot, long nowMillis, int timeoutMillis) {
        int position = Arrays.binarySearch(TIMEOUTS_MILLIS, timeoutMillis);
        IntDeque queue = queues[Math.min(position < 0 ? -position - 1 : position, queues.length - 1)];
        int wordIndex = slot >>> SlotSet.WORD_SHIFT;
        if (!queue.isEmpty() && queue.getFromEnd(1) == wordIndex && queue.getFromEnd(2) == (int) nowMillis) {
            queue.addLast(queue.removeLast() | 1 << slot);
        } else {
            queue.addLast((int) nowMillis);
            queue.addLast(wordIndex);
            queue.addLast(1 << slot);
        }
    }

    /** Handles the timeouts up to {@code timeMillis}. */
    void advanceTo(long timeMillis) {
        for (int index = 0; index < queues.length; index++) {
            IntDeque queue = queues[index];
            while (!queue.isEmpty() && (int) timeMillis - queue.getFirst() >= TIMEOUTS_MILLIS[index]) {
                int sentMillis = queue.removeFirst();
                int wordIndex = queue.removeFirst();
                for (int bits = queue.removeFirst() & ~confirmedSlots.getWord(wordIndex); bits != 0; bits &= bits - 1) {
                    handler.handleTimeout(
                            wordIndex << SlotSet.WORD_SHIFT | Integer.numberOfTrailingZeros(bits), sentMillis);
                }
            }
        }
    }
}

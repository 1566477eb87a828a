package io.gridshed.gateway.shard;

import java.util.Arrays;

/** A FIFO that holds each slot at most once, so that the number of devices bounds it. */
final class SlotQueue {
    private final IntDeque order = new IntDeque();
    private long[] memberBits = new long[0];

    void addSlot(int slot) {
        int wordIndex = slot / Long.SIZE;
        if (wordIndex >= memberBits.length) {
            memberBits = Arrays.copyOf(memberBits, ShardLayout.computeCapacity(wordIndex));
        }
        if ((memberBits[wordIndex] & 1L << slot) == 0) {
            memberBits[wordIndex] |= 1L << slot;
            order.addLast(slot);
        }
    }

    int removeSlot() {
        int slot = order.removeFirst();
        memberBits[slot / Long.SIZE] &= ~(1L << slot);
        return slot;
    }

    boolean isEmpty() {
        return order.isEmpty();
    }
}

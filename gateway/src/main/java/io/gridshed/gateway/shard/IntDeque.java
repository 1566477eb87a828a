package io.gridshed.gateway.shard;

import java.util.Arrays;
import java.util.Objects;

/** A double-ended queue that keeps its capacity. Those of fastutil shrink, and so allocate again in every burst. */
final class IntDeque {
    private int[] elements = new int[16];
    private int head;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void addLast(int element) {
        if (size == elements.length) {
            elements = Arrays.copyOf(elements, 2 * size);
            System.arraycopy(elements, 0, elements, size, head);
        }
        elements[getPosition(size++)] = element;
    }

    int getFirst() {
        return elements[getPosition(Objects.checkIndex(0, size))];
    }

    /** Returns the last element for {@code offset} 0, and so on. */
    int getFromEnd(int offset) {
        return elements[getPosition(Objects.checkIndex(size - 1 - offset, size))];
    }

    int removeFirst() {
        int first = getFirst();
        head = getPosition(1);
        size--;
        return first;
    }

    int removeLast() {
        size = Objects.checkIndex(size - 1, size);
        return elements[getPosition(size)];
    }

    private int getPosition(int index) {
        return (head + index) & (elements.length - 1);
    }
}

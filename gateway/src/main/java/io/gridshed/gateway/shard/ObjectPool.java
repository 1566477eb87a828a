package io.gridshed.gateway.shard;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Reusable objects of one thread. One that is never returned is left to the garbage collector. */
public final class ObjectPool<T> {
    public static final int CAPACITY = 4096;

    /** A stack, so that the objects in use stay in the processor's cache after a burst has enlarged the pool. */
    private final ArrayDeque<T> freeObjects = new ArrayDeque<>();

    private final Supplier<T> factory;

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    public T takeObject() {
        return freeObjects.isEmpty() ? factory.get() : freeObjects.removeLast();
    }

    public void returnObject(T object) {
        if (freeObjects.size() < CAPACITY) {
            freeObjects.addLast(object);
        }
    }
}

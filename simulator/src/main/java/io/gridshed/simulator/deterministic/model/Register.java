package io.gridshed.simulator.deterministic.model;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;

/** A value that operations overwrite. */
final class Register<V> {
    record Write<V>(Operation operation, V value) {}

    private final V initialValue;
    private final List<Write<V>> writes = new ArrayList<>();

    Register(V initialValue) {
        this.initialValue = initialValue;
    }

    void addWrite(Operation operation, V value) {
        writes.add(new Write<>(operation, value));
    }

    List<Write<V>> listWrites() {
        return writes.stream().filter(write -> !write.operation().isRefused()).toList();
    }

    /** Returns the values that the site of the operations may hold at some time in the closed period. */
    Set<V> findCommittedValues(long fromMicros, long toMicros) {
        return findValues(fromMicros, toMicros, Operation::getCommittedMicros);
    }

    /** Returns the values that a region, which receives them later, may hold at some time in the closed period. */
    Set<V> findDeliveredValues(long fromMicros, long toMicros) {
        return findValues(fromMicros, toMicros, Operation::getAcknowledgedMicros);
    }

    /** A write is overwritten once another one, which was sent after its commit, is complete. */
    private Set<V> findValues(long fromMicros, long toMicros, ToLongFunction<Operation> getCompletionMicros) {
        OptionalLong lastSentMicros = writes.stream()
                .map(Write::operation)
                .filter(operation -> getCompletionMicros.applyAsLong(operation) <= fromMicros)
                .mapToLong(Operation::getSentMicros)
                .max();
        Set<V> values = new LinkedHashSet<>();
        if (lastSentMicros.isEmpty()) {
            values.add(initialValue);
        }
        for (Write<V> write : listWrites()) {
            if (write.operation().getSentMicros() <= toMicros
                    && write.operation().getCommittedMicros() > lastSentMicros.orElse(0)) {
                values.add(write.value());
            }
        }
        return values;
    }
}

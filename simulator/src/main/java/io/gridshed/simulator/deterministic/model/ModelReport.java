package io.gridshed.simulator.deterministic.model;

import io.gridshed.simulator.check.Promise;
import java.util.function.Supplier;

/** Receives each comparison between the model and the system. */
@FunctionalInterface
public interface ModelReport {
    void checkCase(Promise promise, boolean isKept, Supplier<String> describeViolation);
}

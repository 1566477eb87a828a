package io.gridshed.simulator.capacity;

import io.gridshed.protocol.session.FromNode;
import io.gridshed.settlement.readings.ReadingSink;

/** The parts of a {@link ModelCell} that a test may replace or observe. */
interface ModelHooks {
    ModelHooks NONE = new ModelHooks() {};

    default ReadingSink createSink(ModelCell cell, ModelNode node, ReadingSink defaultSink) {
        return defaultSink;
    }

    /** Returns what the agent receives in place of {@code message}. */
    default FromNode filterMessage(FromNode message) {
        return message;
    }

    /** The device deletes these readings. */
    default void recordAcknowledgement(int deviceIndex, long firstIntervalStartMillis, int readingCount) {}
}

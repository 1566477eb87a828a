package io.gridshed.gateway.shard;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** Shares datagrams among traffic classes in proportion to their weights. What one leaves unused goes to the others. */
final class WeightedRoundRobin {
    /**
     * @param weight the datagrams of one turn
     * @param handler handles at most the given number of datagrams, and returns how many it handled
     */
    record TrafficClass(int weight, IntUnaryOperator handler) {}

    private final List<TrafficClass> classes;
    private int turnIndex;
    private int turnCount;

    WeightedRoundRobin(TrafficClass... classes) {
        this.classes = List.of(classes);
    }

    /** Handles at most {@code maxCount} datagrams, and returns how many. The next call continues the same turn. */
    int runBatch(int maxCount) {
        int totalCount = 0;
        int emptyTurnCount = 0;
        while (totalCount < maxCount && emptyTurnCount < classes.size()) {
            TrafficClass current = classes.get(turnIndex);
            boolean isAlone = emptyTurnCount == classes.size() - 1;
            int allowedCount = Math.min(isAlone ? maxCount : current.weight() - turnCount, maxCount - totalCount);
            int handledCount = current.handler().applyAsInt(allowedCount);
            totalCount += handledCount;
            turnCount += handledCount;
            emptyTurnCount = handledCount == 0 ? emptyTurnCount + 1 : 0;
            if (handledCount < allowedCount || turnCount >= current.weight()) {
                turnIndex = (turnIndex + 1) % classes.size();
                turnCount = 0;
            }
        }
        return totalCount;
    }
}

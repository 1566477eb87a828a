package io.gridshed.cell.results;

/** How far a cell's running computation is. It has one at a time, for which every other request waits. Thread-safe. */
final class ComputationProgress {
    private String eventId = "";
    private int pageCount;
    private int summedCount;
    private int computedCount;
    private int storedCount;
    private long stepCount;

    synchronized void startComputation(String newEventId, int newPageCount) {
        eventId = newEventId;
        pageCount = newPageCount;
        summedCount = 0;
        computedCount = 0;
        storedCount = 0;
    }

    synchronized void countSummedPage() {
        summedCount++;
        stepCount++;
    }

    synchronized void countComputedPage() {
        computedCount++;
        stepCount++;
    }

    /** The parts after the last page hold control sums. */
    synchronized void countStoredParts(int partCount) {
        storedCount = Math.min(pageCount, storedCount + partCount);
        stepCount++;
    }

    /** Returns a number that rises with any progress of any computation. */
    synchronized long getStepCount() {
        return stepCount;
    }

    synchronized String describeProgress() {
        return "%d pages of event_id=%s: %d read, %d computed, %d stored"
                .formatted(pageCount, eventId, summedCount, computedCount, storedCount);
    }
}

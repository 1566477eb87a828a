package io.gridshed.client.operator;

/** What became of a change. */
public enum Outcome {
    /** Committed, and in effect in every region concerned. */
    ACKNOWLEDGED,
    /** Committed at the center. Delivery to the pending regions continues. */
    PENDING,
    /** The request never takes effect, not even when it is replayed. */
    REFUSED,
    /** No node could tell. Repeating the request under the same idempotency key is safe, and gives the outcome. */
    UNKNOWN
}

package io.gridshed.protocol.message;

/** Why a node refuses a chunk whatever its load. The ordinal is the wire code, so new constants go last. */
public enum UploadRejection {
    NONE,
    /** The intervals are not those of the deployment's grid. */
    OFF_GRID,
    /** Every reading is older than the retention period. */
    EXPIRED,
    /** The first reading ends more than five minutes after region time. */
    FUTURE
}

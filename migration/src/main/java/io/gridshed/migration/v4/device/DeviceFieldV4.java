package io.gridshed.migration.v4.device;

/** The columns of a {@link DeviceTableV4}. Snapshots store ordinals, so new constants go last. */
public enum DeviceFieldV4 {
    /** 1 or 0. */
    IS_OWNED,
    /** The ordinal of the device type. */
    DEVICE_TYPE,
    RATED_WATTS,
    /** 1 plus an index into the table of homes, or 0. */
    HOME,
    /** This and the next two hold 1 plus an index into the table of labels, or 0. */
    SUBSTATION,
    FEEDER,
    PROGRAM,
    /** A packed {@link io.gridshed.migration.v4.device.ComfortLimitV4}. */
    COMFORT_LIMIT,
    KEY_GENERATION,
    OPT_OUT_COUNTER,
    /** 1 or 0. */
    IS_OPTED_OUT_LOCALLY,
    SEASON_EVENT_COUNT,
    /** Unsigned seconds since the Unix epoch, or 0. */
    LAST_RELEASE_SECONDS,
    /** The ordinal of the metering kind. */
    METERING_KIND,
    REFRESH_SECONDS,
    /** This and the next hold the magnitude of a bound of the {@link MeterRangeV4}, or 0 for its default. */
    METER_EXPORT_LIMIT_WATTS,
    METER_IMPORT_LIMIT_WATTS,
    /** What {@link #LAST_RELEASE_SECONDS} returns to if the usage of a scheduled event is waived. */
    PREVIOUS_RELEASE_SECONDS,
    /** 1 or 0. */
    IS_METER_RANGE_KNOWN,
    /** The time from {@link #LAST_RELEASE_SECONDS} to the release's confirmation, or the longest lease until there is one. */
    REST_DELAY_SECONDS
}

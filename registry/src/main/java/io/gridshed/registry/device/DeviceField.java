package io.gridshed.registry.device;

/** The columns of a {@link DeviceTable}. Snapshots store ordinals, so new constants go last. */
public enum DeviceField {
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
    /** A packed {@link io.gridshed.protocol.message.ComfortLimit}. */
    COMFORT_LIMIT,
    KEY_GENERATION,
    OPT_OUT_COUNTER,
    /** 1 or 0. */
    IS_OPTED_OUT_LOCALLY,
    SEASON_EVENT_COUNT,
    /** The latest end of the curtailment periods that can no longer change, in unsigned seconds since the Unix epoch, or 0. */
    LAST_CURTAILMENT_END_SECONDS,
    /** The ordinal of the metering kind. */
    METERING_KIND,
    REFRESH_SECONDS,
    /** This and the next hold the magnitude of a bound of the {@link MeterRange}, or 0 for its default. */
    METER_EXPORT_LIMIT_WATTS,
    METER_IMPORT_LIMIT_WATTS,

    /** 1 or 0. */
    IS_METER_RANGE_KNOWN,
    /** As in {@code DeviceRecord}. */
    EXACT_ID_MASK,
    /** This and the next hold 1 plus an index into the table of labels, or 0. */
    CONNECTOR,
    VENDOR_GROUP,
    /** The ordinal of the {@link ExpiryEnforcer}. */
    EXPIRY_ENFORCER,
    /** This and the next four hold {@link DeliveredKeys}: 1 plus the key's generation, or 0, and the key. */
    DELIVERED_KEY_GENERATION,
    DELIVERED_KEY_WORD_0,
    DELIVERED_KEY_WORD_1,
    DELIVERED_KEY_WORD_2,
    DELIVERED_KEY_WORD_3,
    /** 1 plus the label of the last connector for equipment that the device has left, or 0. */
    FORMER_CONNECTOR,
    /** Until when the equipment may hold a curtailment from a former connector, in unsigned seconds since the Unix epoch, or 0. */
    FORMER_LEASE_END_SECONDS,
    /** When this region, as the owner, took the device from {@link #FORMER_CONNECTOR}, in the same unit, or 0. */
    CONNECTOR_CHANGE_SECONDS,
    /** When this region last learned of a change of the device's present or former groups, in the same unit, or 0. */
    GROUP_CHANGE_SECONDS,
    /** 1 or 0, as in {@code DeviceRecord}. */
    HAS_AMBIGUOUS_GROUP,
    /** Only at the center: the newest mark under which {@code ListingHistory} has saved the device, or 0. */
    LISTING_MARK,
    /** 1 or 0, as in {@code DeviceRecord}. Unlike {@link #FORMER_CONNECTOR}, it reaches a site that has lost its log. */
    HAS_FORMER_CONNECTOR
}

package io.gridshed.protocol.payload;

/** The tags and flag bits of the binary payloads. */
final class PayloadCodes {
    static final int ACTION_RELEASE = 0;
    static final int ACTION_SETPOINT_OFFSET = 1;
    static final int ACTION_CYCLING = 2;
    static final int ACTION_WATER_HEATER_SHED = 3;
    static final int ACTION_BATTERY_DISCHARGE = 4;
    static final int ACTION_CHARGING_LIMIT = 5;
    static final int ACTION_PRECONDITION = 6;

    static final int REPLY_CURRENT = 0;
    static final int REPLY_KEEPALIVE_ACK = 1;
    static final int REPLY_REDIRECT = 2;
    static final int REPLY_UNAVAILABLE = 3;

    /** Distinct from the sync replies, because the token that tells a device which to expect is not authenticated. */
    static final int REPLY_UPLOAD = 4;

    static final int REPLY_UPLOAD_REJECTED = 5;

    static final int CURTAILING_FLAG = 1;
    static final int OPTED_OUT_FLAG = 2;
    static final int POWER_UNKNOWN_FLAG = 4;
    static final int PRIMARY_FLAG = 1;
    static final int HEARTBEAT_FLAG = 2;

    private PayloadCodes() {}
}

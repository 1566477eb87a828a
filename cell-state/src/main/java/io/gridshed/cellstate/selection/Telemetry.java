package io.gridshed.cellstate.selection;

import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;

/** How soon a round sees a device's power. */
public enum Telemetry {
    /** Soon enough for feedback. */
    PROMPT,
    /** Only soon enough to correct a prediction. */
    LATE,
    NONE;

    /** The largest {@code refresh_s} of a prompt device. */
    public static final int MAX_PROMPT_REFRESH_SECONDS = 300;

    public static Telemetry findTelemetry(DeviceRegistry registry, int deviceIndex) {
        return findTelemetry(registry.getMeteringKind(deviceIndex), registry.getRefreshSeconds(deviceIndex));
    }

    static Telemetry findTelemetry(MeteringKind kind, int refreshSeconds) {
        if (kind == MeteringKind.NONE) {
            return NONE;
        }
        return refreshSeconds > MAX_PROMPT_REFRESH_SECONDS ? LATE : PROMPT;
    }
}

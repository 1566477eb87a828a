package io.gridshed.simulator.fleet.settings;

import java.util.Locale;

/** How a simulated device is reached. */
public enum Transport {
    COAP,
    MQTT,
    OCPP,
    VENDOR_CLOUD;

    /** Returns the name used in scenarios, histories and reports. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}

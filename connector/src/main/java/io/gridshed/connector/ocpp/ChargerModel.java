package io.gridshed.connector.ocpp;

import com.google.common.base.Strings;

/** What a charger says that it is. Chargers with equal values are expected to treat profiles alike. */
public record ChargerModel(String vendor, String model, String firmware) {
    static final ChargerModel UNKNOWN = new ChargerModel("", "", "");

    boolean isComplete() {
        return !Strings.isNullOrEmpty(vendor) && !Strings.isNullOrEmpty(model) && !Strings.isNullOrEmpty(firmware);
    }
}

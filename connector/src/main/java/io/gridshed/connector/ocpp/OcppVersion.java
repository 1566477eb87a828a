package io.gridshed.connector.ocpp;

public enum OcppVersion {
    V1_6("ocpp1.6"),
    V2_0_1("ocpp2.0.1");

    private final String subprotocol;

    OcppVersion(String subprotocol) {
        this.subprotocol = subprotocol;
    }

    public String getSubprotocol() {
        return subprotocol;
    }

    OcppDialect createDialect(String deviceId) {
        return this == V1_6 ? new Ocpp16Dialect(deviceId) : new Ocpp201Dialect();
    }
}

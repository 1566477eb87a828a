package io.gridshed.connector.ocpp.simulated;

/** A charger holds one profile for each purpose and stack level. */
public record ProfileSlot(Purpose purpose, int stackLevel) {
    public enum Purpose {
        STATION_MAX,
        TRANSACTION_DEFAULT,
        TRANSACTION;

        static Purpose parsePurpose(String name) {
            return switch (name) {
                case "TxProfile" -> TRANSACTION;
                case "TxDefaultProfile" -> TRANSACTION_DEFAULT;
                default -> STATION_MAX;
            };
        }
    }
}

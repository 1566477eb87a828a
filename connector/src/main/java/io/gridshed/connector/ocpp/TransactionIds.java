package io.gridshed.connector.ocpp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Issues the OCPP 1.6 transaction identifiers of one charger. An identifier has a tag of the device and a serial number, so the charger
 * itself keeps the record of who began its transaction, across connections, processes and regions. No counter below 2^29 and no Unix
 * second has that form, and a random identifier has it with a probability of 2^-21.
 */
record TransactionIds(String deviceId) {
    private static final int MARKER = 1 << 29;
    private static final int TAG_BIT_COUNT = 19;
    private static final int SERIAL_COUNT = 1 << 10;

    /** Depends only on {@code startMillis}, so that a repeated call gets the same identifier in every process. */
    int createId(long startMillis) {
        return encodeSerial((int) (startMillis / 1000 % SERIAL_COUNT));
    }

    boolean isOwnId(int transactionId) {
        return transactionId == encodeSerial((transactionId >>> TAG_BIT_COUNT) % SERIAL_COUNT);
    }

    private int encodeSerial(int serial) {
        int tag =
                Hashing.sha256().hashString(serial + " " + deviceId, UTF_8).asInt() >>> (Integer.SIZE - TAG_BIT_COUNT);
        return MARKER | (serial << TAG_BIT_COUNT) | tag;
    }
}

package io.gridshed.cell.readings;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.proto.readings.ReadingsEntry;

/** Selects the entries of the readings log that nobody may read before they are archived: those that publish a result version. */
public final class GatedReadings {
    private GatedReadings() {}

    public static boolean isGatedEntry(byte[] entry) {
        return parseMessage(ReadingsEntry.parser(), entry, "The readings log entry")
                .getResult()
                .hasPublishVersion();
    }
}

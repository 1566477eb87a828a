package io.gridshed.region.readings;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.core.readings.proto.ReadingsEntry;

/** Selects the entries of the readings log that nobody may read before they are archived: those that publish a result version. */
public final class GatedReadings {
    private GatedReadings() {}

    public static boolean isGatedEntry(byte[] entry) {
        return parseMessage(ReadingsEntry.parser(), entry, "The readings log entry")
                .getResult()
                .hasPublishVersion();
    }
}

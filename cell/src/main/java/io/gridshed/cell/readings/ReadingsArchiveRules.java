package io.gridshed.cell.readings;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.archive.Pacing;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.archive.ArchivedLog;

/** How the entries of the readings log depend on its archive. */
public final class ReadingsArchiveRules {
    private ReadingsArchiveRules() {}

    public static ArchivedLog.Rules createRules(ReplicatedLog controlLog) {
        return new ArchivedLog.Rules(ReadingsArchiveRules::isGatedEntry, ReadingsArchiveRules::getPacing, controlLog);
    }

    /** Nobody may read a result version before it is archived. */
    public static boolean isGatedEntry(byte[] entry) {
        return parseEntry(entry).getResult().hasPublishVersion();
    }

    public static Pacing getPacing(byte[] content) {
        ReadingsEntry entry = parseEntry(content);
        return switch (entry.getCommandCase()) {
            case UPLOAD, ADD_TO_OUTBOX -> Pacing.UPLOAD;
            case CORRECTION, STAGE_PREMISES -> Pacing.BULK;
            case RESULT -> entry.getResult().hasAddParts() ? Pacing.BULK : Pacing.NONE;
            default -> Pacing.NONE;
        };
    }

    private static ReadingsEntry parseEntry(byte[] entry) {
        return parseMessage(ReadingsEntry.parser(), entry, "The readings log entry");
    }
}

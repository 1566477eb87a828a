package io.gridshed.center.log;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.archive.Pacing;
import io.gridshed.proto.center.CenterEntry;

/** Selects the center's entries that slow to the archive's rate. Exemptions protect homes, so even a large import of them never waits. */
public final class CenterPacing {
    private CenterPacing() {}

    public static Pacing getPacing(byte[] content) {
        CenterEntry entry = parseMessage(CenterEntry.parser(), content, "The center log entry");
        boolean isBulk = switch (entry.getContentCase()) {
            case IMPORT_DEVICES -> !entry.getImportDevices().hasCompletion();
            case IMPORT_METERS -> true;
            case RUN_STEP -> entry.getRunStep().hasPages();
            default -> false;
        };
        return isBulk ? Pacing.BULK : Pacing.NONE;
    }
}

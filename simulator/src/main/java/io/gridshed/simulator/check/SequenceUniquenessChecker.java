package io.gridshed.simulator.check;

import com.google.common.hash.Hashing;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** P2: all rows of a device that carry one sequence number, delivered or lost, carry the same content. Those of equipment carry the same event. */
final class SequenceUniquenessChecker extends PromiseChecker {
    private static final int ENTRY_LENGTH = 4;

    /** The detail fingerprint of a sequence number that has appeared only in release tokens. */
    private static final long NO_DETAIL = 0;

    /** For each device, the epoch, index, content fingerprint and detail fingerprint of every command seen. */
    private final long[] @Nullable [] commands;

    SequenceUniquenessChecker(RunFacts facts) {
        super(Promise.P2, facts);
        commands = new long[facts.devices.getCount()][];
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        LoggedCommand command = row.command();
        if (command == null) {
            return;
        }
        boolean isEquipment = facts.devices.getAttributes(device).isEquipment();
        long fingerprint = isEquipment ? hashText(command.eventId()) : computeFingerprint(command);
        long detail = isEquipment ? NO_DETAIL : computeDetailFingerprint(command);
        long[] known = commands[device];
        int length = known == null ? 0 : known.length;
        for (int offset = length - ENTRY_LENGTH; known != null && offset >= 0; offset -= ENTRY_LENGTH) {
            if (command.compareSequence(known[offset], known[offset + 1]) == 0) {
                if (known[offset + 3] == NO_DETAIL) {
                    known[offset + 3] = detail;
                }
                checkCase(
                        known[offset + 2] == fingerprint && (command.isToken() || known[offset + 3] == detail),
                        () -> describeRow(row) + ": an earlier command has this sequence number and other content");
                return;
            }
        }
        long[] extended = known == null ? new long[ENTRY_LENGTH] : Arrays.copyOf(known, length + ENTRY_LENGTH);
        extended[length] = command.epoch();
        extended[length + 1] = command.index();
        extended[length + 2] = fingerprint;
        extended[length + 3] = detail;
        commands[device] = extended;
    }

    /** Covers the visible columns too, so that the check does not rest on the simulator's hash alone. */
    private static long computeFingerprint(LoggedCommand command) {
        long fingerprint = hashText(command.contentHash());
        fingerprint = 31 * fingerprint + command.expiresAtMicros();
        return 31 * fingerprint + (command.isCurtailment() ? 1 : 0);
    }

    /** Covers the fields that a release token lacks. */
    private static long computeDetailFingerprint(LoggedCommand command) {
        return command.isToken()
                ? NO_DETAIL
                : 31 * hashText(command.releaseHash()) + command.eventId().hashCode();
    }

    private static long hashText(String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(text, StandardCharsets.UTF_8)
                .asLong();
    }
}

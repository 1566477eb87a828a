package io.gridshed.simulator.check;

import com.google.common.hash.Hashing;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** P2: all rows of a device that carry one sequence number, delivered or lost, carry the same content. */
final class SequenceUniquenessChecker extends PromiseChecker {
    private static final int ENTRY_LENGTH = 3;

    /** For each device, the epoch, index and content fingerprint of every command seen, in order of appearance. */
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
        long fingerprint = computeFingerprint(command);
        long[] known = commands[device];
        int length = known == null ? 0 : known.length;
        for (int offset = length - ENTRY_LENGTH; known != null && offset >= 0; offset -= ENTRY_LENGTH) {
            if (command.compareSequence(known[offset], known[offset + 1]) == 0) {
                checkCase(
                        known[offset + 2] == fingerprint,
                        () -> describeRow(row) + ": an earlier command has this sequence number and other content");
                return;
            }
        }
        long[] extended = known == null ? new long[ENTRY_LENGTH] : Arrays.copyOf(known, length + ENTRY_LENGTH);
        extended[length] = command.epoch();
        extended[length + 1] = command.index();
        extended[length + 2] = fingerprint;
        commands[device] = extended;
    }

    /** Covers the visible columns too, so that the check does not rest on the simulator's hash alone. */
    private static long computeFingerprint(LoggedCommand command) {
        long fingerprint = Hashing.farmHashFingerprint64()
                .hashString(command.contentHash(), StandardCharsets.UTF_8)
                .asLong();
        fingerprint = 31 * fingerprint + command.eventId().hashCode();
        fingerprint = 31 * fingerprint + command.expiresAtMicros();
        return 31 * fingerprint + (command.isCurtailment() ? 1 : 0);
    }
}

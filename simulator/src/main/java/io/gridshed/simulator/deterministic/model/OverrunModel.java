package io.gridshed.simulator.deterministic.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;

/** When each device's commands and their confirmations were logged, which bounds what a result may settle after its window. */
public final class OverrunModel {
    private record RegionalDevice(String region, String deviceId) {}

    private static final class LoggedCommand {
        private final long commandIndex;
        private final long timeMillis;
        private final String curtailingEventId;
        private final String rampEventId;
        private long confirmedMillis = Long.MAX_VALUE;
        private long confirmationIndex = Long.MAX_VALUE;

        LoggedCommand(long commandIndex, long timeMillis, String curtailingEventId, String rampEventId) {
            this.rampEventId = rampEventId;
            this.commandIndex = commandIndex;
            this.timeMillis = timeMillis;
            this.curtailingEventId = curtailingEventId;
        }
    }

    private final ListMultimap<RegionalDevice, LoggedCommand> commandsByDevice = ArrayListMultimap.create();

    /**
     * Records the device's command after an entry, unless it is unchanged.
     *
     * @param curtailingEventId empty for a release
     * @param rampEventId the event whose cancel ramp the command is, or empty
     */
    public void addCommand(
            String region,
            String deviceId,
            long commandIndex,
            long timeMillis,
            String curtailingEventId,
            String rampEventId) {
        List<LoggedCommand> commands = commandsByDevice.get(new RegionalDevice(region, deviceId));
        if (commands.isEmpty() || commands.getLast().commandIndex != commandIndex) {
            commands.add(new LoggedCommand(commandIndex, timeMillis, curtailingEventId, rampEventId));
        }
    }

    /** Records an entry at {@code logIndex} by which the device has confirmed the command that it had at {@code observedLogIndex}. */
    public void addConfirmation(String region, String deviceId, long observedLogIndex, long logIndex, long timeMillis) {
        commandsByDevice.get(new RegionalDevice(region, deviceId)).reversed().stream()
                .dropWhile(command -> command.commandIndex > observedLogIndex)
                .takeWhile(command -> command.confirmationIndex == Long.MAX_VALUE)
                .forEach(command -> {
                    command.confirmedMillis = timeMillis;
                    command.confirmationIndex = logIndex;
                });
    }

    /**
     * Returns whether a curtailment of the event was replaced by {@code windowEndMillis}, with no confirmation before {@code untilMillis}.
     *
     * @param cutIndex the last entry that the version has read. A provisional version can precede the confirmation.
     */
    boolean mayOverrun(
            String region, String deviceId, String eventId, long cutIndex, long windowEndMillis, long untilMillis) {
        List<LoggedCommand> commands = commandsByDevice.get(new RegionalDevice(region, deviceId)).stream()
                .takeWhile(command -> command.timeMillis <= windowEndMillis)
                .dropWhile(command -> !command.curtailingEventId.equals(eventId))
                .takeWhile(command -> command.commandIndex <= cutIndex)
                .toList();
        if (commands.size() <= 1) {
            return false;
        }
        LoggedCommand last = commands.getLast();
        if (last.rampEventId.isEmpty() || last.rampEventId.equals(eventId)) {
            return isUnconfirmed(last, cutIndex, untilMillis);
        }
        // A ramp continues whichever curtailment the device holds, so only the commands before and after it are
        // evidence.
        List<LoggedCommand> all = commandsByDevice.get(new RegionalDevice(region, deviceId));
        int nextIndex = all.indexOf(last) + 1;
        return (nextIndex == all.size() || isUnconfirmed(all.get(nextIndex), cutIndex, untilMillis))
                && (commands.get(commands.size() - 2).confirmationIndex > Math.min(cutIndex, last.commandIndex));
    }

    private static boolean isUnconfirmed(LoggedCommand command, long cutIndex, long untilMillis) {
        return command.confirmationIndex > cutIndex || command.confirmedMillis >= untilMillis;
    }
}

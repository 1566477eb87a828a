package io.gridshed.simulator.deterministic.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;

/** When each device's commands and their confirmations were logged, which bounds what a result may settle after its window. */
public final class OverrunModel {
    private record RegionalDevice(String region, String deviceId) {}

    private record LoggedCommand(long commandIndex, long timeMillis, String curtailingEventId, String rampEventId) {
        /** A ramp continues whichever curtailment the device holds, so it ends none of another event. */
        boolean isRampOfOtherEvent(String eventId) {
            return !rampEventId.isEmpty() && !rampEventId.equals(eventId);
        }
    }

    private record Confirmation(LoggedCommand command, long logIndex, long timeMillis) {}

    private final ListMultimap<RegionalDevice, LoggedCommand> commandsByDevice = ArrayListMultimap.create();
    private final ListMultimap<RegionalDevice, Confirmation> confirmationsByDevice = ArrayListMultimap.create();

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
        var device = new RegionalDevice(region, deviceId);
        commandsByDevice.get(device).reversed().stream()
                .filter(command -> command.commandIndex <= observedLogIndex)
                .findFirst()
                .ifPresent(
                        command -> confirmationsByDevice.put(device, new Confirmation(command, logIndex, timeMillis)));
    }

    /**
     * Returns whether a curtailment of the event was replaced by {@code windowEndMillis}, with no confirmation before {@code untilMillis}.
     *
     * @param cutIndex the last entry that the version has read. A provisional version can precede the confirmation.
     */
    boolean mayOverrun(
            String region, String deviceId, String eventId, long cutIndex, long windowEndMillis, long untilMillis) {
        var device = new RegionalDevice(region, deviceId);
        List<LoggedCommand> commands = commandsByDevice.get(device).stream()
                .takeWhile(command -> command.timeMillis <= windowEndMillis)
                .dropWhile(command -> !command.curtailingEventId.equals(eventId))
                .takeWhile(command -> command.commandIndex <= cutIndex)
                .filter(command -> !command.isRampOfOtherEvent(eventId))
                .toList();
        return commands.size() > 1
                && confirmationsByDevice.get(device).stream()
                        .filter(confirmation ->
                                confirmation.logIndex <= cutIndex && confirmation.timeMillis < untilMillis)
                        .map(Confirmation::command)
                        .noneMatch(command -> command.commandIndex >= commands.getLast().commandIndex
                                && !command.isRampOfOtherEvent(eventId));
    }
}

package io.gridshed.settlement.results;

import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.ImmutableListMultimap;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** An event's assignments, in the form of the column {@code commands}. Immutable. */
final class EventCommands {
    /** Readers of results may not learn who is exempt. The other causes keep that from following by elimination. */
    private static final Set<AssignmentCause> UNDISCLOSED_CAUSES = Set.of(
            AssignmentCause.ASSIGNMENT_CAUSE_EXEMPTION,
            AssignmentCause.ASSIGNMENT_CAUSE_OPT_OUT,
            AssignmentCause.ASSIGNMENT_CAUSE_ROUND);

    private record Command(long logIndex, RoaringBitmap devices, IntFunction<String> describeForDevice) {}

    private final ImmutableListMultimap<Integer, Command> commandsByPage;

    EventCommands(CellEvent event, VerificationParameters parameters) {
        List<Command> commands = new ArrayList<>();
        var times = new CommandTimes(event);
        for (AssignmentChange change : event.changes()) {
            String cause = UNDISCLOSED_CAUSES.contains(change.cause())
                    ? "undisclosed"
                    : AssignmentChange.formatCause(change.cause());
            String curtailment = formatCommand("curtail", change.timeMillis(), change);
            String release = formatCommand("release:" + cause, change.timeMillis(), change);
            commands.add(new Command(change.logIndex(), change.addedDevices(), _ -> curtailment));
            commands.add(new Command(change.logIndex(), change.releasedDevices(), deviceIndex -> {
                long returnMillis = times.getReturnMillis(change, deviceIndex);
                return parameters.resolveMethodVersion() < 3 || returnMillis == change.timeMillis()
                        ? release
                        : formatCommand("release:" + cause, returnMillis, change);
            }));
        }
        commandsByPage = DevicePages.indexByPage(commands, Command::devices);
    }

    /** Returns the commands of a page's devices, by slot. */
    String[] describePage(int firstIndex) {
        String[] histories = new String[PAGE_SIZE];
        Arrays.fill(histories, "");
        for (Command command : commandsByPage.get(firstIndex)) {
            DevicePages.forEachSlot(command.devices, firstIndex, slot -> {
                String description = command.describeForDevice.apply(firstIndex + slot);
                histories[slot] = histories[slot].isEmpty() ? description : histories[slot] + " " + description;
            });
        }
        return histories;
    }

    /** Returns the distinct commands of several devices, in the order of the log. */
    String describeDevices(int[] deviceIndexes) {
        return IntStream.of(deviceIndexes)
                .boxed()
                .flatMap(deviceIndex -> commandsByPage.get(DevicePages.getFirstIndex(deviceIndex)).stream()
                        .filter(command -> command.devices.contains(deviceIndex))
                        .map(command -> Map.entry(command.logIndex, command.describeForDevice.apply(deviceIndex))))
                .sorted(Comparator.comparingLong(Map.Entry::getKey))
                .map(Map.Entry::getValue)
                .distinct()
                .collect(Collectors.joining(" "));
    }

    private static String formatCommand(String name, long timeMillis, AssignmentChange change) {
        return name + "@" + Instant.ofEpochMilli(timeMillis) + "#" + change.logIndex();
    }
}

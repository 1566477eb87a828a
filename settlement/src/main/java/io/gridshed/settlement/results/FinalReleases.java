package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.ResultRow;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The log releases an event's devices at the end of its restore window or cancel ramp, and their rows list that command from then on.
 * The end or the cancel had already fixed those returns, so the new text alone is no change of a result. See journal/unchanged-results.md.
 */
public final class FinalReleases {
    private static final int COMMANDS_INDEX = RowCodec.COLUMNS.indexOf("commands");
    private static final Pattern RELEASES = Pattern.compile("(?: release:(?:cancel|event_end)@\\S+)*");

    private FinalReleases() {}

    /** Returns whether {@code rows} equal {@code previousRows}, except that their commands may continue with such releases. */
    public static boolean isUnchanged(List<ResultRow> previousRows, List<ResultRow> rows) {
        return previousRows.size() == rows.size()
                && IntStream.range(0, rows.size())
                        .allMatch(index -> isUnchanged(previousRows.get(index), rows.get(index)));
    }

    private static boolean isUnchanged(ResultRow previous, ResultRow row) {
        String previousCommands = previous.participant().commands();
        String commands = row.participant().commands();
        List<String> fields = RowCodec.formatFields(row);
        fields.set(COMMANDS_INDEX, previousCommands);
        return fields.equals(RowCodec.formatFields(previous))
                && commands.startsWith(previousCommands)
                && RELEASES.matcher(commands)
                        .region(previousCommands.length(), commands.length())
                        .matches();
    }
}

package io.gridshed.settlement.results;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.CurtailedSpan;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.IntervalShed;
import io.gridshed.settlement.verification.MissedRelease;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.UnitSpan;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The canonical form of a row: the text of its {@link #COLUMNS}, each as a big-endian 32-bit length and UTF-8. These
 * bytes are both the stored form and the Merkle leaf, so anyone can hash an exported CSV row.
 */
public final class RowCodec {
    public static final List<String> COLUMNS = List.of(
            "device_id",
            "device_index",
            "home_id",
            "feeder",
            "device_type",
            "stratum",
            "arm",
            "commands",
            "excluded_intervals",
            "method",
            "shed_wh",
            "metered_wh",
            "rebound_wh",
            "gross_discharge_wh",
            "missing_interval_count",
            "selected_days",
            "adjustment",
            "flags",
            "reading_count",
            "input_hash",
            "metering",
            "handover_seconds",
            "ramp_in_shed_wh",
            "ramp_out_shed_wh",
            "interval_shares",
            "curtailed_spans",
            "unit",
            "program",
            "other_homes",
            "missed_release_sheds",
            "unsettled_intervals");

    /** The columns that can hold a negative number. */
    public static final Set<String> SIGNED_COLUMNS =
            Set.of("shed_wh", "metered_wh", "rebound_wh", "ramp_in_shed_wh", "ramp_out_shed_wh");

    private static final List<String> VERSION_1_COLUMNS = COLUMNS.subList(0, COLUMNS.indexOf("metering"));
    private static final List<String> VERSION_2_COLUMNS = COLUMNS.subList(0, COLUMNS.indexOf("interval_shares"));
    private static final List<String> VERSION_3_COLUMNS = COLUMNS.subList(0, COLUMNS.indexOf("other_homes"));
    private static final int FLAGS_INDEX = COLUMNS.indexOf("flags");
    private static final Pattern HOME_PATTERN =
            Pattern.compile("(treated|control):(\\d+\\.\\.\\d+):(-?\\d+):([^:]*):([^:]*)");
    private static final Pattern SHARE_PATTERN = Pattern.compile("(-?\\d+)\\.\\.(-?\\d+):(\\d+)/(\\d+):(\\d+)");
    private static final Pattern SPAN_PATTERN = Pattern.compile("(-?\\d+)\\.\\.(-?\\d+):(\\w+)");
    private static final int MAX_BYTES_PER_CHAR = 3;
    private static final VarHandle BIG_ENDIAN_INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final String TREATED_ARM = "treated";
    private static final String CONTROL_ARM = "control";
    private static final Splitter LIST_SPLITTER = Splitter.on(' ').omitEmptyStrings();

    private RowCodec() {}

    /** Returns the columns of the rows under a manifest with {@code formatVersion}. */
    public static List<String> listColumns(int formatVersion) {
        return switch (formatVersion) {
            case 1 -> VERSION_1_COLUMNS;
            case 2 -> VERSION_2_COLUMNS;
            case 3 -> VERSION_3_COLUMNS;
            default -> COLUMNS;
        };
    }

    /** Returns the fields in the format version in which the row was computed. */
    public static List<String> formatFields(ResultRow row) {
        Participant participant = row.participant();
        List<String> fields = new ArrayList<>(COLUMNS.size());
        Collections.addAll(
                fields,
                participant.deviceId(),
                Integer.toString(participant.deviceIndex()),
                participant.homeId(),
                participant.feeder(),
                participant.deviceType(),
                Integer.toString(participant.stratum()),
                participant.treated() ? TREATED_ARM : CONTROL_ARM,
                participant.commands(),
                formatList(participant.excludedIntervals(), RowCodec::formatRange),
                row.method().toString(),
                Long.toString(row.shedWh()),
                Long.toString(row.meteredWh()),
                Long.toString(row.reboundWh()),
                Long.toString(row.grossDischargeWh()),
                Integer.toString(row.missingIntervalCount()),
                formatDays(row.selectedDays()),
                row.adjustment(),
                formatList(row.flags(), ResultFlag::toString),
                Integer.toString(row.readingCount()),
                row.inputHash());
        RampShed ramps = row.ramps();
        if (ramps != null) {
            Collections.addAll(
                    fields,
                    String.valueOf(participant.metering()),
                    String.valueOf(participant.handoverSeconds()),
                    Long.toString(ramps.rampInShedWh()),
                    Long.toString(ramps.rampOutShedWh()));
        }
        if (ramps != null && participant.intervalShares() != null) {
            fields.add(formatList(participant.resolveIntervalShares(), RowCodec::formatShare));
            fields.add(formatList(
                    participant.resolveCurtailedSpans(),
                    span -> span.startSeconds() + ".." + span.endSeconds() + ":" + span.source()));
            UnitSpan unit = participant.unit();
            fields.add(unit == null ? "" : unit.first() + ".." + unit.last());
            fields.add(Strings.nullToEmpty(participant.program()));
            if (participant.otherHomes() != null) {
                fields.add(formatList(participant.resolveOtherHomes(), RowCodec::formatHome));
                MissedRelease missed = row.resolveMissedRelease();
                fields.add(formatList(missed.intervalSheds(), shed -> shed.offset() + ":" + shed.shedWh()));
                fields.add(formatList(missed.unsettledIntervals(), RowCodec::formatRange));
            }
        }
        return fields;
    }

    /** @throws IllegalArgumentException if a field is malformed */
    public static ResultRow parseFields(List<String> fields) {
        Iterator<String> field = fields.iterator();
        Iterator<String> addedField = fields.listIterator(VERSION_1_COLUMNS.size());
        Iterator<String> sharingField = fields.listIterator(Math.min(fields.size(), VERSION_2_COLUMNS.size()));
        boolean isVersion1 = !addedField.hasNext();
        Set<ResultFlag> flags = parseFlags(fields.get(FLAGS_INDEX));
        return new ResultRow(
                new Participant(
                        field.next(),
                        Integer.parseInt(field.next()),
                        field.next(),
                        field.next(),
                        field.next(),
                        Integer.parseInt(field.next()),
                        field.next().equals(TREATED_ARM),
                        field.next(),
                        parseList(field.next(), text -> parseRange("excluded_intervals", text)),
                        isVersion1 ? null : addedField.next(),
                        isVersion1 ? null : Integer.valueOf(addedField.next()),
                        sharingField.hasNext() ? parseList(sharingField.next(), RowCodec::parseShare) : null,
                        sharingField.hasNext() ? parseList(sharingField.next(), RowCodec::parseSpan) : null,
                        sharingField.hasNext() ? parseUnit(sharingField.next()) : null,
                        sharingField.hasNext() ? sharingField.next() : null,
                        sharingField.hasNext() ? parseList(sharingField.next(), RowCodec::parseHome) : null,
                        flags.contains(ResultFlag.INELIGIBLE) ? Boolean.TRUE : null),
                BaselineMethod.parseName(field.next()),
                Long.parseLong(field.next()),
                Long.parseLong(field.next()),
                Long.parseLong(field.next()),
                Long.parseLong(field.next()),
                Integer.parseInt(field.next()),
                parseList(field.next(), Integer::valueOf),
                field.next(),
                flags,
                Integer.parseInt(fields.get(FLAGS_INDEX + 1)),
                fields.get(FLAGS_INDEX + 2),
                isVersion1 ? null : new RampShed(Long.parseLong(addedField.next()), Long.parseLong(addedField.next())),
                sharingField.hasNext()
                        ? new MissedRelease(
                                parseList(sharingField.next(), RowCodec::parseIntervalShed),
                                parseList(sharingField.next(), text -> parseRange("unsettled_intervals", text)))
                        : null);
    }

    public static byte[] encodeFields(List<String> fields) {
        int maxLength = 0;
        for (String field : fields) {
            maxLength += Integer.BYTES + MAX_BYTES_PER_CHAR * field.length();
        }
        var output = new byte[maxLength];
        int length = 0;
        for (String field : fields) {
            byte[] bytes = field.getBytes(UTF_8);
            BIG_ENDIAN_INTS.set(output, length, bytes.length);
            System.arraycopy(bytes, 0, output, length + Integer.BYTES, bytes.length);
            length += Integer.BYTES + bytes.length;
        }
        return Arrays.copyOf(output, length);
    }

    /** Decodes the concatenated encodings of the rows of a page. */
    public static List<ResultRow> decodeRows(byte[] page, int formatVersion) {
        int columnCount = listColumns(formatVersion).size();
        List<ResultRow> rows = new ArrayList<>();
        List<String> fields = new ArrayList<>(columnCount);
        ByteBuffer buffer = ByteBuffer.wrap(page);
        while (buffer.hasRemaining()) {
            int length = buffer.getInt();
            fields.add(new String(page, buffer.position(), length, UTF_8));
            buffer.position(buffer.position() + length);
            if (fields.size() == columnCount) {
                rows.add(parseFields(fields));
                fields.clear();
            }
        }
        return rows;
    }

    /** Returns the row's Merkle leaf. */
    public static HashCode hashRow(ResultRow row) {
        return MerkleTree.hashLeaf(encodeFields(formatFields(row)));
    }

    /** Describes the first column in which two rows differ, or returns the empty string. */
    public static String describeDifference(ResultRow stated, ResultRow recomputed) {
        List<String> statedFields = formatFields(stated);
        List<String> recomputedFields = formatFields(recomputed);
        for (int index = 0; index < Math.min(statedFields.size(), recomputedFields.size()); index++) {
            if (!statedFields.get(index).equals(recomputedFields.get(index))) {
                return "%s='%s', but the readings give '%s'"
                        .formatted(COLUMNS.get(index), statedFields.get(index), recomputedFields.get(index));
            }
        }
        return "";
    }

    private static String formatDays(List<Integer> days) {
        var text = new StringBuilder(3 * days.size());
        for (int day : days) {
            (text.isEmpty() ? text : text.append(' ')).append(day);
        }
        return text.toString();
    }

    private static <T> String formatList(Collection<T> elements, Function<T, String> formatter) {
        if (elements.isEmpty()) {
            return "";
        }
        StringJoiner joiner = new StringJoiner(" ");
        elements.forEach(element -> joiner.add(formatter.apply(element)));
        return joiner.toString();
    }

    private static <T> List<T> parseList(String text, Function<String, T> parser) {
        return text.isEmpty()
                ? List.of()
                : LIST_SPLITTER.splitToStream(text).map(parser).toList();
    }

    private static @Nullable UnitSpan parseUnit(String text) {
        if (text.isEmpty()) {
            return null;
        }
        IntervalRange range = parseRange("unit", text);
        return new UnitSpan(range.start(), range.end());
    }

    private static IntervalShed parseIntervalShed(String text) {
        List<String> parts = Splitter.on(':').splitToList(text);
        checkArgument(parts.size() == 2, "missed_release_sheds='%s' is not OFFSET:SHED_WH", text);
        return new IntervalShed(Integer.parseInt(parts.getFirst()), Long.parseLong(parts.getLast()));
    }

    private static String formatRange(IntervalRange range) {
        return range.start() + ".." + range.end();
    }

    private static IntervalRange parseRange(String column, String text) {
        List<String> limits = Splitter.on("..").splitToList(text);
        checkArgument(limits.size() == 2, "%s='%s' is not START..END", column, text);
        return new IntervalRange(Integer.parseInt(limits.getFirst()), Integer.parseInt(limits.getLast()));
    }

    private static String formatHome(OtherHome home) {
        return String.join(
                ":",
                home.treated() ? TREATED_ARM : CONTROL_ARM,
                formatRange(home.intervals()),
                Long.toString(home.shedWh()),
                URLEncoder.encode(home.homeId(), UTF_8),
                URLEncoder.encode(home.program(), UTF_8));
    }

    private static OtherHome parseHome(String text) {
        Matcher matcher = HOME_PATTERN.matcher(text);
        checkArgument(matcher.matches(), "other_homes='%s' is not ARM:START..END:SHED_WH:HOME_ID:PROGRAM", text);
        return new OtherHome(
                URLDecoder.decode(matcher.group(4), UTF_8),
                URLDecoder.decode(matcher.group(5), UTF_8),
                matcher.group(1).equals(TREATED_ARM),
                parseRange("other_homes", matcher.group(2)),
                Long.parseLong(matcher.group(3)));
    }

    private static String formatShare(IntervalShare share) {
        return share.start() + ".." + share.end() + ":" + share.ownWeight() + "/" + share.totalWeight() + ":"
                + share.precedence();
    }

    private static IntervalShare parseShare(String text) {
        Matcher matcher = SHARE_PATTERN.matcher(text);
        checkArgument(matcher.matches(), "interval_shares='%s' is not START..END:OWN/TOTAL:PRECEDENCE", text);
        return new IntervalShare(
                Integer.parseInt(matcher.group(1)),
                Integer.parseInt(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(4)),
                Integer.parseInt(matcher.group(5)));
    }

    private static CurtailedSpan parseSpan(String text) {
        Matcher matcher = SPAN_PATTERN.matcher(text);
        checkArgument(matcher.matches(), "curtailed_spans='%s' is not START..END:SOURCE", text);
        return new CurtailedSpan(
                Integer.parseInt(matcher.group(1)),
                Integer.parseInt(matcher.group(2)),
                CurtailedSpan.Source.valueOf(matcher.group(3).toUpperCase(Locale.ROOT)));
    }

    private static Set<ResultFlag> parseFlags(String text) {
        Set<ResultFlag> flags = EnumSet.noneOf(ResultFlag.class);
        flags.addAll(parseList(text, name -> ResultFlag.valueOf(name.toUpperCase(Locale.ROOT))));
        return flags;
    }
}

package io.gridshed.settlement.results;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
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
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private static final Map<String, ResultFlag> FLAGS_BY_NAME =
            Maps.uniqueIndex(EnumSet.allOf(ResultFlag.class), ResultFlag::toString);
    private static final Map<String, CurtailedSpan.Source> SOURCES_BY_NAME =
            Maps.uniqueIndex(EnumSet.allOf(CurtailedSpan.Source.class), CurtailedSpan.Source::toString);
    private static final int MAX_BYTES_PER_CHAR = 3;
    private static final VarHandle BIG_ENDIAN_INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final String TREATED_ARM = "treated";
    static final String CONTROL_ARM = "control";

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
        byte[] encoded = RowEncoder.encodeRow(row);
        return decodeFields(encoded, ByteBuffer.wrap(encoded), COLUMNS.size());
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
        ByteBuffer buffer = ByteBuffer.wrap(page);
        while (buffer.hasRemaining()) {
            rows.add(parseFields(decodeFields(page, buffer, columnCount)));
        }
        return rows;
    }

    /** Decodes the next {@code maxCount} fields, or fewer at the end, into a new list. {@code buffer} wraps {@code bytes}. */
    private static List<String> decodeFields(byte[] bytes, ByteBuffer buffer, int maxCount) {
        List<String> fields = new ArrayList<>(maxCount);
        while (fields.size() < maxCount && buffer.hasRemaining()) {
            int length = buffer.getInt();
            fields.add(length == 0 ? "" : new String(bytes, buffer.position(), length, UTF_8));
            buffer.position(buffer.position() + length);
        }
        return fields;
    }

    /** Returns the row's Merkle leaf. */
    public static HashCode hashRow(ResultRow row) {
        return MerkleTree.hashLeaf(RowEncoder.encodeRow(row));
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

    private static <T> List<T> parseList(String text, Function<String, T> parser) {
        if (text.isEmpty()) {
            return List.of();
        }
        List<T> elements = new ArrayList<>();
        for (int start = 0, end; start < text.length(); start = end + 1) {
            end = text.indexOf(' ', start);
            end = end < 0 ? text.length() : end;
            if (start < end) {
                elements.add(parser.apply(text.substring(start, end)));
            }
        }
        return elements;
    }

    private static @Nullable UnitSpan parseUnit(String text) {
        if (text.isEmpty()) {
            return null;
        }
        IntervalRange range = parseRange("unit", text);
        return new UnitSpan(range.start(), range.end());
    }

    private static IntervalShed parseIntervalShed(String text) {
        var parts = new ElementParser("missed_release_sheds", text, "OFFSET:SHED_WH");
        return new IntervalShed(parts.readInt(":"), parts.readLong(""));
    }

    private static IntervalRange parseRange(String column, String text) {
        var parts = new ElementParser(column, text, "START..END");
        return new IntervalRange(parts.readInt(".."), parts.readInt(""));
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

    private static IntervalShare parseShare(String text) {
        var parts = new ElementParser("interval_shares", text, "START..END:OWN/TOTAL:PRECEDENCE");
        return new IntervalShare(
                parts.readInt(".."), parts.readInt(":"), parts.readLong("/"), parts.readLong(":"), parts.readInt(""));
    }

    private static CurtailedSpan parseSpan(String text) {
        var parts = new ElementParser("curtailed_spans", text, "START..END:SOURCE");
        return new CurtailedSpan(
                parts.readInt(".."),
                parts.readInt(":"),
                findConstant("curtailed_spans", parts.readRest(), SOURCES_BY_NAME));
    }

    private static Set<ResultFlag> parseFlags(String text) {
        Set<ResultFlag> flags = EnumSet.noneOf(ResultFlag.class);
        flags.addAll(parseList(text, name -> findConstant("flags", name, FLAGS_BY_NAME)));
        return flags;
    }

    private static <T> T findConstant(String column, String name, Map<String, T> constantsByName) {
        T constant = constantsByName.get(name);
        checkArgument(constant != null, "%s has the unknown value '%s'", column, name);
        return constant;
    }

    /** Reads the numbers of one list element from left to right, several times faster than a regular expression. */
    private static final class ElementParser {
        private final String column;
        private final String text;
        private final String expectedForm;
        private int position;

        ElementParser(String column, String text, String expectedForm) {
            this.column = column;
            this.text = text;
            this.expectedForm = expectedForm;
        }

        int readInt(String separator) {
            long value = readLong(separator);
            checkForm(value == (int) value);
            return (int) value;
        }

        /** @param separator follows the number; empty for the end of the text */
        long readLong(String separator) {
            int start = position;
            int end = separator.isEmpty() ? text.length() : text.indexOf(separator, start);
            checkForm(end > start);
            position = end + separator.length();
            return Long.parseLong(text, start, end, 10);
        }

        String readRest() {
            return text.substring(position);
        }

        private void checkForm(boolean isValid) {
            checkArgument(isValid, "%s='%s' is not %s", column, text, expectedForm);
        }
    }
}

package io.gridshed.settlement.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import io.gridshed.settlement.verification.CurtailedSpan;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.IntervalShed;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.Sha256;
import io.gridshed.settlement.verification.UnitSpan;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.URLEncoder;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes consecutive rows in the canonical form of {@link RowCodec}, without a string per field. Not thread-safe. */
public final class RowEncoder {
    private static final VarHandle BIG_ENDIAN_INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int USUAL_ROW_BYTES = 400;
    private static final int MAX_NUMBER_BYTES = 20;

    private byte[] bytes;
    private int length;
    private int fieldStart;

    /** The rows of a page, and the root of their tree. */
    public record EncodedPage(byte[] content, HashCode root) {}

    private RowEncoder(int rowCount) {
        bytes = new byte[USUAL_ROW_BYTES * (rowCount + 1)];
    }

    public static EncodedPage encodePage(List<ResultRow> rows) {
        var encoder = new RowEncoder(rows.size());
        MessageDigest digest = Sha256.createDigest();
        List<HashCode> leaves = new ArrayList<>(rows.size());
        for (ResultRow row : rows) {
            int rowStart = encoder.length;
            encoder.writeRow(row);
            leaves.add(MerkleTree.hashLeaf(digest, encoder.bytes, rowStart, encoder.length - rowStart));
        }
        return new EncodedPage(Arrays.copyOf(encoder.bytes, encoder.length), MerkleTree.computeRoot(leaves));
    }

    /** Encodes the fields of the format version in which {@code row} was computed. */
    public static byte[] encodeRow(ResultRow row) {
        var encoder = new RowEncoder(1);
        encoder.writeRow(row);
        return Arrays.copyOf(encoder.bytes, encoder.length);
    }

    private void writeRow(ResultRow row) {
        Participant participant = row.participant();
        writeField(participant.deviceId());
        writeField(participant.deviceIndex());
        writeField(participant.homeId());
        writeField(participant.feeder());
        writeField(participant.deviceType());
        writeField(participant.stratum());
        writeField(participant.treated() ? RowCodec.TREATED_ARM : RowCodec.CONTROL_ARM);
        writeField(participant.commands());
        writeList(participant.excludedIntervals(), RowEncoder::appendRange);
        writeField(row.method().toString());
        writeField(row.shedWh());
        writeField(row.meteredWh());
        writeField(row.reboundWh());
        writeField(row.grossDischargeWh());
        writeField(row.missingIntervalCount());
        writeList(row.selectedDays(), (encoder, day) -> encoder.appendNumber(day));
        writeField(row.adjustment());
        writeList(row.flags(), (encoder, flag) -> encoder.appendText(flag.toString()));
        writeField(row.readingCount());
        writeField(row.inputHash());
        RampShed ramps = row.ramps();
        if (ramps == null) {
            return;
        }
        writeField(String.valueOf(participant.metering()));
        writeField(String.valueOf(participant.handoverSeconds()));
        writeField(ramps.rampInShedWh());
        writeField(ramps.rampOutShedWh());
        if (participant.intervalShares() == null) {
            return;
        }
        writeList(participant.resolveIntervalShares(), RowEncoder::appendShare);
        writeList(participant.resolveCurtailedSpans(), RowEncoder::appendSpan);
        UnitSpan unit = participant.unit();
        writeList(
                unit == null ? List.of() : List.of(new IntervalRange(unit.first(), unit.last())),
                RowEncoder::appendRange);
        writeField(Strings.nullToEmpty(participant.program()));
        if (participant.otherHomes() != null) {
            writeList(participant.resolveOtherHomes(), RowEncoder::appendHome);
            writeList(row.resolveMissedRelease().intervalSheds(), RowEncoder::appendShed);
            writeList(row.resolveMissedRelease().unsettledIntervals(), RowEncoder::appendRange);
        }
    }

    private void writeField(String text) {
        startField();
        appendText(text);
        endField();
    }

    private void writeField(long number) {
        startField();
        appendNumber(number);
        endField();
    }

    private <T> void writeList(Collection<T> elements, BiConsumer<RowEncoder, T> appendElement) {
        startField();
        if (!elements.isEmpty()) {
            for (T element : elements) {
                appendElement.accept(this, element);
                appendCharacter(' ');
            }
            length--;
        }
        endField();
    }

    private void startField() {
        reserveBytes(Integer.BYTES);
        length += Integer.BYTES;
        fieldStart = length;
    }

    private void endField() {
        BIG_ENDIAN_INTS.set(bytes, fieldStart - Integer.BYTES, length - fieldStart);
    }

    private void appendRange(IntervalRange range) {
        appendRange(range.start(), range.end());
    }

    private void appendRange(int start, int end) {
        appendNumber(start);
        appendCharacter('.');
        appendCharacter('.');
        appendNumber(end);
    }

    private void appendShare(IntervalShare share) {
        appendRange(share.start(), share.end());
        appendCharacter(':');
        appendNumber(share.ownWeight());
        appendCharacter('/');
        appendNumber(share.totalWeight());
        appendCharacter(':');
        appendNumber(share.precedence());
    }

    private void appendSpan(CurtailedSpan span) {
        appendRange(span.startSeconds(), span.endSeconds());
        appendCharacter(':');
        appendText(span.source().toString());
    }

    private void appendShed(IntervalShed shed) {
        appendNumber(shed.offset());
        appendCharacter(':');
        appendNumber(shed.shedWh());
    }

    private void appendHome(OtherHome home) {
        appendText(home.treated() ? RowCodec.TREATED_ARM : RowCodec.CONTROL_ARM);
        appendCharacter(':');
        appendRange(home.intervals());
        appendText(":" + home.shedWh() + ":" + URLEncoder.encode(home.homeId(), UTF_8) + ":"
                + URLEncoder.encode(home.program(), UTF_8));
    }

    private void appendText(String text) {
        byte[] encoded = text.getBytes(UTF_8);
        reserveBytes(encoded.length);
        System.arraycopy(encoded, 0, bytes, length, encoded.length);
        length += encoded.length;
    }

    private void appendNumber(long number) {
        if (number < 0) {
            appendCharacter('-');
        }
        reserveBytes(MAX_NUMBER_BYTES);
        for (long rest = number / 10; rest != 0; rest /= 10) {
            length++;
        }
        int position = length++;
        long rest = number;
        do {
            bytes[position--] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        } while (rest != 0);
    }

    private void appendCharacter(char character) {
        reserveBytes(1);
        bytes[length++] = (byte) character;
    }

    private void reserveBytes(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count));
        }
    }
}

package io.gridshed.protocol;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates valid messages whose fields cover their whole ranges, and corrupts encodings, from a seed. */
public final class RandomMessages {
    private final SplittableRandom random;

    public RandomMessages(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Draws the magnitude uniformly, so that every varint length and both ends of the range occur. */
    public long drawLong(long maximum) {
        return Math.min(maximum, random.nextLong() >>> random.nextInt(1, 64) >>> random.nextInt(2));
    }

    public int drawInt(int maximum) {
        return (int) drawLong(maximum);
    }

    public byte[] drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    public Command drawCommand() {
        Action action = switch (random.nextInt(7)) {
            case 0 -> new Action.Release(drawTime());
            case 1 -> new Action.SetpointOffset(drawInt(200));
            case 2 -> new Action.Cycling(drawInt(100), 1 + drawInt(86_399));
            case 3 -> new Action.WaterHeaterShed();
            case 4 -> new Action.BatteryDischarge(drawInt(Integer.MAX_VALUE));
            case 5 -> new Action.Precondition(drawInt(200));
            default -> new Action.ChargingLimit(drawInt(Integer.MAX_VALUE));
        };
        return new Command(
                new DesiredState(
                        drawSequenceNumber(),
                        "é\"/".repeat(random.nextInt(17)),
                        drawInt(Integer.MAX_VALUE),
                        action,
                        new ComfortLimit(drawInt(1000), drawInt(1000)),
                        drawTime(),
                        drawTime(),
                        // A payload without the only byte of an optional field would be valid.
                        random.nextBoolean() ? 0 : Math.max(128, drawTime())),
                drawTime());
    }

    public DeviceStatus drawStatus() {
        return new DeviceStatus(
                drawSequenceNumber(),
                random.nextBoolean(),
                random.nextBoolean(),
                drawInt(Integer.MAX_VALUE),
                random.nextLong() >> random.nextInt(64),
                drawTime(),
                random.nextInt() >> random.nextInt(32));
    }

    public SyncRequest drawSyncRequest() {
        return new SyncRequest(
                drawStatus(),
                random.nextBoolean(),
                random.nextBoolean(),
                drawDelay(),
                drawInt(Integer.MAX_VALUE),
                random.nextInt(),
                random.nextBoolean() ? null : drawCurrentChunk());
    }

    /** Returns a reply with the optional fields, which only CoAP has. */
    public SyncReply drawAcknowledgingReply() {
        var range = new StoredRange(drawTime(), 1 + drawInt(UploadCredit.MAX_CURRENT_READING_COUNT - 1));
        return new SyncReply.Current(drawTime(), drawCommand(), drawCredit(), null, drawDelay(), range);
    }

    private ReadingChunk drawCurrentChunk() {
        ReadingChunk chunk = drawChunk();
        int readingCount = Math.min(chunk.getReadingCount(), UploadCredit.MAX_CURRENT_READING_COUNT);
        return ReadingChunk.encodeAll(
                        chunk.getIntervalSeconds(), chunk.toReadings().subList(0, readingCount))
                .getFirst();
    }

    public SyncReply drawSyncReply() {
        return switch (random.nextInt(5)) {
            case 0 -> SyncReply.KEEPALIVE_ACK;
            case 1 -> new SyncReply.Redirect(drawNodeList());
            case 2 -> new SyncReply.Unavailable(drawDelay());
            default ->
                new SyncReply.Current(
                        drawTime(), drawCommand(), drawCredit(), random.nextBoolean() ? null : drawNodeList());
        };
    }

    public UploadReply drawUploadReply() {
        UploadRejection rejection = UploadRejection.values()[drawInt(UploadRejection.values().length - 1)];
        return new UploadReply(
                drawTime(),
                drawInt(ReadingChunk.MAX_READING_COUNT),
                drawCredit(),
                rejection,
                rejection == UploadRejection.NONE ? 0 : drawInt(ReadingChunk.MAX_READING_COUNT));
    }

    /** Returns readings on a 300 s grid, with occasional gaps. */
    public List<Reading> drawReadings() {
        List<Reading> readings = new ArrayList<>();
        long startMillis = random.nextLong(6_000_000) * 300_000;
        int energyShift = random.nextInt(32);
        int statusPeriod = 1 + random.nextInt(200);
        SequenceNumber applied = SequenceNumber.ZERO;
        int curtailedSeconds = 0;
        for (int remaining = 1 + random.nextInt(1500); remaining > 0; remaining--) {
            if (random.nextInt(statusPeriod) == 0) {
                applied = drawSequenceNumber();
                curtailedSeconds = drawInt(300);
            }
            startMillis += random.nextInt(1000) == 0 ? 900_000 : 300_000;
            readings.add(new Reading(startMillis, random.nextInt() >> energyShift, curtailedSeconds, applied));
        }
        return readings;
    }

    public ReadingChunk drawChunk() {
        return ReadingChunk.encodeAll(300, drawReadings()).getFirst();
    }

    /** Returns a copy that is truncated, extended, or changed in up to three bytes. It may equal the original. */
    public byte[] corruptBytes(byte[] original) {
        byte[] bytes = switch (random.nextInt(6)) {
            case 0 -> Arrays.copyOf(original, random.nextInt(original.length));
            case 1 -> Arrays.copyOf(original, original.length + 1 + drawInt(2000));
            default -> original.clone();
        };
        for (int count = random.nextInt(4); count > 0 && bytes.length > 0; count--) {
            int index = random.nextInt(random.nextBoolean() ? Math.min(bytes.length, 24) : bytes.length);
            bytes[index] = (byte) (random.nextBoolean() ? bytes[index] ^ (1 << random.nextInt(8)) : random.nextInt());
        }
        return bytes;
    }

    private NodeList drawNodeList() {
        return new NodeList(IntStream.range(0, random.nextInt(1, 5))
                .mapToObj(index -> new NodeAddress(
                        index + "h".repeat(drawInt(252)), 1 + drawInt(65_534), 1 + drawInt(65_534), 8883))
                .toList());
    }

    private UploadCredit drawCredit() {
        return new UploadCredit(drawInt(Integer.MAX_VALUE), drawDelay());
    }

    private SequenceNumber drawSequenceNumber() {
        return new SequenceNumber(drawLong(Long.MAX_VALUE), drawLong(Long.MAX_VALUE));
    }

    private long drawTime() {
        return drawLong(Limits.MAX_TIME_MILLIS);
    }

    private int drawDelay() {
        return drawInt(Limits.MAX_DELAY_MILLIS);
    }
}

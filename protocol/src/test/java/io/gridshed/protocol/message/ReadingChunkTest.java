package io.gridshed.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingChunkTest {
    @Property(seed = "1", tries = 200)
    void preservesEveryReadingAcrossChunks(@ForAll long seed) {
        List<Reading> readings = new RandomMessages(seed).drawReadings();
        List<Reading> decoded = new ArrayList<>();
        for (ReadingChunk chunk : ReadingChunk.encodeAll(300, readings)) {
            ReadingChunk parsed = ReadingChunk.parseChunk(new ByteReader().openRange(chunk.getEncoded()));
            decoded.addAll(parsed.toReadings());
            assertThat(parsed.getEndMillis()).isEqualTo(decoded.getLast().intervalStartMillis() + 300_000);
        }
        assertThat(decoded).isEqualTo(readings);
    }

    @Property(seed = "3", tries = 200)
    void encodesAndDecodesRunsLikeSingleReadings(@ForAll long seed) {
        var random = new Random(seed);
        int shift = random.nextInt(Integer.SIZE);
        int[] wattHours = random.ints(1100).map(value -> value >> shift).toArray();
        var builder = new ReadingChunk.Builder(300);
        builder.tryAdd(0, wattHours[0], 7, 1, 2);
        int count = builder.extendRun(wattHours, 1, wattHours.length);
        List<Reading> readings = IntStream.range(0, wattHours.length)
                .mapToObj(index -> new Reading(index * 300_000L, wattHours[index], 7, new SequenceNumber(1, 2)))
                .toList();
        ReadingChunk chunk = builder.build();
        assertThat(chunk).isEqualTo(ReadingChunk.encodeAll(300, readings).getFirst());

        List<Integer> decoded = new ArrayList<>();
        int[] run = new int[1 + random.nextInt(100)];
        ReadingCursor cursor = chunk.openCursor();
        for (int length; (length = cursor.advanceRun(run, run.length)) > 0; ) {
            Arrays.stream(run, 0, length).forEach(decoded::add);
        }
        assertThat(decoded).isEqualTo(Arrays.stream(wattHours, 0, count).boxed().toList());
        ReadingCursor validated = chunk.openCursor();
        validated.validateRemaining();
        assertThat(validated.getLowestWattHours()).isEqualTo(Collections.min(decoded));
        assertThat(validated.getHighestWattHours()).isEqualTo(Collections.max(decoded));
    }

    @Property(seed = "2", tries = 200)
    void acceptsOnlyCorruptedBytesThatDecodeCompletely(@ForAll long seed) {
        var random = new RandomMessages(seed);
        byte[] encoded = random.drawChunk().getEncoded();
        for (int attempt = 0; attempt < 20; attempt++) {
            ReadingChunk chunk;
            try {
                chunk = ReadingChunk.parseChunk(new ByteReader().openRange(random.corruptBytes(encoded)));
            } catch (MalformedMessageException _) {
                continue;
            }
            assertThat(chunk.toReadings())
                    .hasSize(chunk.getReadingCount())
                    .allMatch(reading -> reading.curtailedSeconds() <= chunk.getIntervalSeconds());
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
    023c000100, version=2
    0100000100, intervalSeconds=0
    013c0000, readingCount=0
    013c00810800, readingCount=1025
    013c000200, truncated
    013c00010000, trailingByteCount=1
    013c0001013d0000, curtailedSeconds=61
    013c00020080, truncated
    013c0002f8ffffff1f08, exceeds 32 bits
    013c00018080808020, exceeds 32 bits
    """)
    void refusesMalformedChunk(String hex, String expectedText) {
        var reader = new ByteReader().openRange(HexFormat.of().parseHex(hex));
        assertThatThrownBy(() -> ReadingChunk.parseChunk(reader))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    void fitsTwoDaysOfCyclingLoadInOneChunk() {
        List<Reading> readings = IntStream.range(0, 576)
                .mapToObj(index -> new Reading(index * 300_000L, index % 2 * 333, 0, new SequenceNumber(1, 5000)))
                .toList();
        assertThat(ReadingChunk.encodeAll(300, readings)).hasSize(1);
    }
}

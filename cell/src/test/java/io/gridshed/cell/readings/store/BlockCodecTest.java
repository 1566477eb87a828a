package io.gridshed.cell.readings.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
    /** The differences of these values have varints of one byte, of one or two, of up to three, and of up to five. */
    @ParameterizedTest
    @ValueSource(ints = {30, 100, 4200, Integer.MAX_VALUE})
    void decodesEachDeviceAfterSkippingItsPredecessors(int maxWattHours) {
        var random = new SplittableRandom(maxWattHours);
        var codec = new BlockCodec();
        List<int[]> energies = new ArrayList<>();
        var run = new ReadingRun();
        for (; run.deviceIndex < Segment.DEVICES_PER_BLOCK; run.deviceIndex++) {
            run.readingCount = random.nextInt(1, 80);
            energies.add(
                    random.ints(run.readingCount, -maxWattHours, maxWattHours).toArray());
            System.arraycopy(energies.getLast(), 0, run.energyWattHours, 0, run.readingCount);
            codec.encodeRun(run, 0);
        }
        byte[] block =
                Arrays.copyOf(codec.getOutput().getArray(), codec.getOutput().getLength());

        List<int[]> decoded = new ArrayList<>();
        var decoder = new BlockCodec.Decoder();
        for (int deviceIndex = 0; deviceIndex < energies.size(); deviceIndex++) {
            decoder.openBlock(block);
            decoder.skipUntil(deviceIndex);
            decoder.decodeUntil(
                    deviceIndex + 1, found -> decoded.add(Arrays.copyOf(found.energyWattHours, found.readingCount)));
        }

        assertThat(decoded).containsExactlyElementsOf(energies);
    }
}

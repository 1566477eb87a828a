package io.gridshed.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultEncodingTest {
    @Test
    void compressesALargeValueInSeveralFramesThatBothDecodersRead() throws IOException {
        int[] values = IntStream.range(0, 2_000_000).toArray();

        ByteString frames = ResultEncoding.compressJson(values);
        var streamed = new ByteArrayOutputStream();
        ResultEncoding.decompressTo(frames, streamed);

        assertThat(Zstd.getFrameContentSize(frames.toByteArray())).isLessThan(streamed.size() / 2);
        assertThat(Arrays.mismatch(streamed.toByteArray(), ResultEncoding.decompressBytes(frames)))
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(ResultEncoding.decompressJson(frames, int[].class), values))
                .isEqualTo(-1);
    }
}

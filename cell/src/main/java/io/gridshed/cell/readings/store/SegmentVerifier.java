package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.gridshed.replication.FileVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Verifies the footer and every block of a {@link Segment}. */
public final class SegmentVerifier implements FileVerifier {
    @Override
    public String getSuffix() {
        return Segment.SUFFIX;
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        try (var segment = new Segment(file);
                var decompressor = new ZstdDecompressCtx()) {
            for (int block = 0; block < segment.getBlockCount(); block++) {
                var _ = segment.readBlock(block, decompressor);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}

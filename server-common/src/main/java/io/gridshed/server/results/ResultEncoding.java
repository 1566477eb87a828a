package io.gridshed.server.results;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.PrivateKey;

/** The JSON form of manifests, and the compression of stored and transmitted pages. */
public final class ResultEncoding {
    /** Most of a compressed page is hashes, so higher levels gain little. */
    private static final int COMPRESSION_LEVEL = 1;

    private static final int FRAME_CONTENT_BYTES = 4 << 20;

    private static final class FrameOutput extends ByteArrayOutputStream {
        private ByteString compressed = ByteString.EMPTY;

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            super.write(bytes, offset, length);
            if (size() >= FRAME_CONTENT_BYTES) {
                close();
            }
        }

        /** Ends the present frame. */
        @Override
        public void close() {
            if (size() > 0) {
                compressed = compressed.concat(compressBytes(toByteArray()));
                reset();
            }
        }
    }

    private ResultEncoding() {}

    public static <M extends Manifest> PublishedManifest<M> signManifest(M manifest, PrivateKey signingKey) {
        try {
            String document = Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n";
            SignedManifest signed = SignedManifest.signDocument(document, signingKey);
            return new PublishedManifest<>(signed.computeHash(), manifest, signed);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses a manifest without checking its signature. */
    public static <M extends Manifest> PublishedManifest<M> parseManifest(SignedManifest signed, Class<M> type) {
        M manifest;
        try {
            manifest = Mappers.JSON.readValue(signed.document(), type);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException("The manifest is malformed: " + Mappers.describeError(e), e);
        }
        if (manifest.formatVersion() < 1 || manifest.formatVersion() > Manifest.FORMAT_VERSION) {
            throw new InvalidInputException("The manifest has format_version=%d; this release reads 1 to %d"
                    .formatted(manifest.formatVersion(), Manifest.FORMAT_VERSION));
        }
        return new PublishedManifest<>(signed.computeHash(), manifest, signed);
    }

    /** Returns one Zstandard frame with a checksum. */
    public static ByteString compressBytes(byte[] content) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            return UnsafeByteOperations.unsafeWrap(
                    compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(content));
        }
    }

    public static byte[] decompressBytes(ByteString frame) {
        return Zstd.decompress(frame.toByteArray());
    }

    /** Returns one frame for each {@link #FRAME_CONTENT_BYTES} of JSON, so that a large value is never in memory as text. */
    public static ByteString compressJson(Object value) {
        var frames = new FrameOutput();
        try {
            Mappers.JSON.writeValue(frames, value);
            return frames.compressed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void decompressTo(ByteString frames, OutputStream output) throws IOException {
        try (var input = new ZstdInputStreamNoFinalizer(frames.newInput())) {
            input.transferTo(output);
        }
    }

    public static <T> T decompressJson(ByteString frame, Class<T> type) {
        try {
            return Mappers.JSON.readValue(decompressBytes(frame), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

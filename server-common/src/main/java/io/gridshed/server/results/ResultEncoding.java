package io.gridshed.server.results;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.format.Mappers;
import io.gridshed.core.results.Manifest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.SignedManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivateKey;

/** The JSON form of manifests, and the compression of stored and transmitted pages. */
public final class ResultEncoding {
    /** Most of a compressed page is hashes, so higher levels gain little. */
    private static final int COMPRESSION_LEVEL = 1;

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

    public static ByteString compressJson(Object value) {
        try {
            return compressBytes(Mappers.JSON.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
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

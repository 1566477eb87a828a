package io.gridshed.server.store;

import io.gridshed.replication.FileVerifier;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.rocksdb.CompressionType;

/**
 * Verifies a blob file of RocksDB, whose Java API has no call for that. Numbers are little-endian.
 *
 * <pre>
 * file   = header record... footer
 * header = magic(4) version(4) columnFamily(4) flags(1) compression(1) expirationRange(16)
 * record = keyBytes(8) valueBytes(8) expiration(8) crcOfThese(4) crcOfKeyAndValue(4) key value
 * footer = magic(4) recordCount(8) expirationRange(16) crcOfThese(4)
 * </pre>
 */
public final class BlobFileVerifier implements FileVerifier {
    private static final int MAGIC = 2395959;
    private static final int HEADER_BYTES = 30;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int FOOTER_BYTES = 32;
    private static final int CRC_MASK_DELTA = 0xa282ead8;
    private static final int CRC_ROTATION_BITS = 15;

    @Override
    public String getSuffix() {
        return ".blob";
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        long footerOffset = Files.size(file) - FOOTER_BYTES;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            checkPart(readBytes(input, HEADER_BYTES).equals(createHeader()), 0);
            long offset = HEADER_BYTES;
            while (offset < footerOffset) {
                ByteBuffer header = readBytes(input, RECORD_HEADER_BYTES);
                checkPart(computeChecksum(header.slice(0, 3 * Long.BYTES)) == header.getInt(3 * Long.BYTES), offset);
                int contentBytes = Math.toIntExact(header.getLong() + header.getLong());
                checkPart(computeChecksum(readBytes(input, contentBytes)) == getLastInt(header), offset);
                offset += RECORD_HEADER_BYTES + (long) contentBytes;
            }
            ByteBuffer footer = readBytes(input, FOOTER_BYTES);
            checkPart(computeChecksum(footer.slice(0, FOOTER_BYTES - Integer.BYTES)) == getLastInt(footer), offset);
        }
    }

    /** The header has no checksum, but is the same in every file of a {@link RocksDatabase}. */
    private static ByteBuffer createHeader() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(MAGIC)
                .putInt(1)
                .putInt(0)
                .put((byte) 0)
                .put(CompressionType.LZ4_COMPRESSION.getValue())
                .rewind();
    }

    private static ByteBuffer readBytes(InputStream input, int byteCount) throws IOException {
        byte[] bytes = input.readNBytes(byteCount);
        if (bytes.length < byteCount) {
            throw new IOException("It is truncated");
        }
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int getLastInt(ByteBuffer bytes) {
        return bytes.getInt(bytes.limit() - Integer.BYTES);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return Integer.rotateRight((int) checksum.getValue(), CRC_ROTATION_BITS) + CRC_MASK_DELTA;
    }

    private static void checkPart(boolean isIntact, long offset) throws IOException {
        if (!isIntact) {
            throw new IOException("The part at offset=" + offset + " fails its checksum");
        }
    }
}

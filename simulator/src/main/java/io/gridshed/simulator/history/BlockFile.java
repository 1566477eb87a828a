package io.gridshed.simulator.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.hash.Hashing;
import io.gridshed.files.format.InvalidInputException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The layout of a binary history file: a magic number, and then blocks, each a header and a zstd frame with a checksum. A block
 * has rows of one table and one partition. A header of zeros ends the file, so that a truncated one is recognized.
 */
final class BlockFile {
    static final String EXTENSION = ".bin";

    /** The files of the fleet's own rows. */
    static final String DEVICE_BASE_NAME = "device-rows";

    /** The files of the rounds' devices and the results' rows, as read from the servers. */
    static final String SERVER_BASE_NAME = "server-rows";

    /** "GSHIST" and the layout's version. */
    static final long MAGIC_NUMBER = 0x4753_4849_5354_0001L;

    /** The frame's length, the table, the partition, the row count, and a checksum of these. */
    private static final int HEADER_LENGTH = 5 * Integer.BYTES;

    private BlockFile() {}

    /** @param offset of the frame in {@code file} */
    record Block(Path file, long offset, int length, BinaryTable table, int partition, int rowCount) {
        byte[] readRows() {
            try (FileChannel channel = FileChannel.open(file)) {
                return Zstd.decompress(readBytes(channel, offset, length).array());
            } catch (IOException | ZstdException e) {
                throw HistoryReader.createReadError(file, e);
            }
        }
    }

    static byte[] encodeHeader(int frameLength, int tableNumber, int partition, int rowCount) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH)
                .putInt(frameLength)
                .putInt(tableNumber)
                .putInt(partition)
                .putInt(rowCount);
        return header.putInt(Hashing.crc32c()
                        .hashBytes(header.array(), 0, header.position())
                        .asInt())
                .array();
    }

    /** Reads the headers alone. */
    static List<Block> listBlocks(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            if (readBytes(channel, 0, Long.BYTES).getLong() != MAGIC_NUMBER) {
                throw new InvalidInputException(file + ": not a binary history file of this release");
            }
            List<Block> blocks = new ArrayList<>();
            long offset = Long.BYTES;
            while (true) {
                ByteBuffer header = readBytes(channel, offset, HEADER_LENGTH);
                int length = header.getInt();
                int tableNumber = header.getInt();
                int partition = header.getInt();
                int rowCount = header.getInt();
                if (!header.rewind().equals(ByteBuffer.wrap(encodeHeader(length, tableNumber, partition, rowCount)))) {
                    throw new IOException("the header at offset=" + offset + " fails its checksum");
                }
                if (length == 0) {
                    return blocks;
                }
                offset += HEADER_LENGTH;
                blocks.add(new Block(file, offset, length, BinaryTable.values()[tableNumber], partition, rowCount));
                offset += length;
            }
        } catch (IOException e) {
            throw HistoryReader.createReadError(file, e);
        }
    }

    private static ByteBuffer readBytes(FileChannel channel, long offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("length=" + length + " at offset=" + offset + " exceeds the file");
            }
        }
        return buffer.flip();
    }
}

package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.gridshed.settlement.readings.ReadingQuery;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.RoaringBitmap;

/**
 * Caches the segments' blocks, reduced to some devices. Decompressing a block costs as much for one of its devices as for
 * all, so queries of scattered devices share it. Segments are immutable, so no extract is ever stale. Thread-safe.
 */
final class BlockExtracts {
    static final BlockExtracts NONE = new BlockExtracts(new RoaringBitmap());

    /** Beyond this size, queries decompress further blocks for themselves. */
    private static final int MAX_SIZE_BYTES = 128 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private record Key(Segment segment, int block) {}

    private final RoaringBitmap devices;
    private final Map<Key, byte[]> extracts = new ConcurrentHashMap<>();
    private final AtomicLong sizeBytes = new AtomicLong();

    BlockExtracts(RoaringBitmap devices) {
        this.devices = devices;
    }

    boolean coversQuery(ReadingQuery query) {
        RoaringBitmap selected = query.selectedDevices();
        return selected != null && selected.stream().allMatch(devices::contains);
    }

    /** Returns a block that has at least the runs of this cache's devices in {@code segment}'s {@code block}. */
    byte[] readBlock(Segment segment, int block, ZstdDecompressCtx decompressor) {
        var key = new Key(segment, block);
        byte[] content = extracts.get(key);
        if (content == null) {
            content = segment.readBlock(block, decompressor);
            if (sizeBytes.get() < MAX_SIZE_BYTES) {
                content = extractDevices(content, block);
                extracts.put(key, content);
                sizeBytes.addAndGet((long) content.length + ENTRY_OVERHEAD_BYTES);
            }
        }
        return content;
    }

    private byte[] extractDevices(byte[] content, int block) {
        var decoder = new BlockCodec.Decoder();
        var encoder = new BlockCodec();
        decoder.openBlock(content);
        devices.forEachInRange(block * Segment.DEVICES_PER_BLOCK, Segment.DEVICES_PER_BLOCK, device -> {
            decoder.skipUntil(device);
            decoder.decodeUntil(device + 1, run -> encoder.encodeRun(run, 0));
        });
        return Arrays.copyOf(encoder.getOutput().getArray(), encoder.getOutput().getLength());
    }
}

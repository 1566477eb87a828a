package io.gridshed.migration.v4.center;

import static io.gridshed.migration.v4.device.StoredMessagesV4.parseMessage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** An append-only list that keeps all but its newest records serialized. Not thread-safe, even for reads. */
final class RecordListV4<T extends MessageLite> extends AbstractList<T> implements RandomAccess {
    private static final int PAGE_BYTES = 16 << 10;

    /** @param content the length and the bytes of each record */
    private record Page(int firstIndex, ByteString content) {}

    private final Parser<T> parser;
    private final List<Page> pages = new ArrayList<>();
    private final List<T> newestRecords = new ArrayList<>();
    private int newestBytes;
    private int storedCount;
    private int cachedFirstIndex;
    private List<byte[]> cachedRecords = List.of();

    RecordListV4(Parser<T> parser) {
        this.parser = parser;
    }

    @Override
    public int size() {
        return storedCount + newestRecords.size();
    }

    @Override
    public T get(int index) {
        if (Objects.checkIndex(index, size()) >= storedCount) {
            return newestRecords.get(index - storedCount);
        }
        if (index < cachedFirstIndex || index >= cachedFirstIndex + cachedRecords.size()) {
            int match = Collections.binarySearch(Lists.transform(pages, Page::firstIndex), index);
            cachePage(pages.get(match >= 0 ? match : -match - 2));
        }
        return parseMessage(parser, cachedRecords.get(index - cachedFirstIndex), "A stored record");
    }

    void appendRecord(T record) {
        if (newestBytes >= PAGE_BYTES) {
            writePage();
        }
        newestRecords.add(record);
        newestBytes += Integer.BYTES + record.getSerializedSize();
    }

    /** Returns a list that later records do not change, and that one other thread may read. It reads no page. */
    List<T> createSnapshot() {
        var snapshot = new RecordListV4<>(parser);
        snapshot.pages.addAll(pages);
        snapshot.newestRecords.addAll(newestRecords);
        snapshot.storedCount = storedCount;
        return snapshot;
    }

    private void writePage() {
        ByteBuffer content = ByteBuffer.allocate(newestBytes);
        newestRecords.forEach(
                record -> content.putInt(record.getSerializedSize()).put(record.toByteArray()));
        pages.add(new Page(storedCount, ByteString.copyFrom(content.flip())));
        storedCount += newestRecords.size();
        newestRecords.clear();
        newestBytes = 0;
    }

    private void cachePage(Page page) {
        List<byte[]> records = new ArrayList<>();
        ByteBuffer content = page.content().asReadOnlyByteBuffer();
        while (content.hasRemaining()) {
            records.add(new byte[content.getInt()]);
            content.get(records.getLast());
        }
        cachedRecords = records;
        cachedFirstIndex = page.firstIndex();
    }
}

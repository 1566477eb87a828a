package io.gridshed.cli.deployment;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.gridshed.proto.cell.ColumnPage;
import io.gridshed.proto.cell.ScopeRecord;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.proto.store.KeyValue;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.TableId;
import io.gridshed.server.store.RecordStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Hashes the snapshot of a log, so that equal states have equal hashes. */
public final class SnapshotDigest {
    private static final int COLUMN_PAGE_SIZE = 16_384;
    private static final Set<String> BITMAP_FIELDS =
            Set.of("devices", "added_devices", "released_devices", "selected_devices", "assigned_devices");

    /** The tables whose records have bitmaps or maps. */
    private static final Map<Byte, Parser<? extends Message>> PARSERS_BY_PREFIX = Map.of(
            TableId.SEALED_EVENTS.prefix,
            StoredEvent.parser(),
            TableId.SEALED_EVENT_SUMMARIES.prefix,
            StoredEvent.parser(),
            TableId.SCOPE_RECORDS.prefix,
            ScopeRecord.parser(),
            TableId.FINAL_EVENTS.prefix,
            EventRecord.parser(),
            TableId.DECISIONS.prefix,
            Decision.parser());

    private SnapshotDigest() {}

    /** Prints the digest of each argument. */
    public static void main(String[] arguments) throws IOException {
        for (String argument : arguments) {
            System.out.println(computeDigest(Path.of(argument)));
        }
    }

    /** @param file a {@code center.pb} or a {@code region-state.pb}, with its record store beside it */
    static HashCode computeDigest(Path file) throws IOException {
        Parser<? extends Message> parser = file.endsWith("center.pb") ? SnapshotRecord.parser() : SnapshotPart.parser();
        Hasher hasher = Hashing.sha256().newHasher();
        try (InputStream input = Files.newInputStream(file)) {
            for (Message part; (part = parser.parseDelimitedFrom(input)) != null; ) {
                // The text format sorts the keys of maps.
                normalizeMessage(part).map(Message::toString).forEach(hasher::putUnencodedChars);
            }
        }
        RecordStorage.IN_MEMORY
                .restoreStore(file.toAbsolutePath().resolveSibling(".").normalize())
                .captureEntries()
                .flatMap(SnapshotDigest::normalizeMessage)
                .map(Message::toString)
                .forEachOrdered(hasher::putUnencodedChars);
        return hasher.hash();
    }

    /** @param file the {@code state} of a readings snapshot. The segments beside it depend on when the replica has flushed. */
    static HashCode computeReadingsDigest(Path file) throws IOException {
        return Hashing.sha256()
                .hashUnencodedChars(
                        ReadingsSnapshot.parseFrom(Files.readAllBytes(file)).toString());
    }

    /** Gives equal values one encoding: a bitmap has several, and a column page has three widths or is absent. */
    public static Stream<Message> normalizeMessage(Message message) {
        if (message instanceof KeyValue entry) {
            Parser<? extends Message> parser =
                    PARSERS_BY_PREFIX.get(entry.getKey().byteAt(0));
            return parser == null
                    ? Stream.of(entry)
                    : normalizeMessage(parseMessage(parser, entry.getValue().toByteArray(), "A record"))
                            .map(value -> entry.toBuilder()
                                    .setValue(ByteString.copyFromUtf8(value.toString()))
                                    .build());
        }
        if (message instanceof ColumnPage page && !page.getImage().isEmpty()) {
            ColumnPage.Builder normalized = page.toBuilder().clearImage();
            int width = page.getImage().size() / COLUMN_PAGE_SIZE;
            for (int offset = 0; offset < page.getImage().size(); offset++) {
                byte value = page.getImage().byteAt(offset);
                if (value != 0) {
                    normalized
                            .addValues(offset / width)
                            .addValues(offset % width)
                            .addValues(value);
                }
            }
            return normalized.getValuesCount() == 0 ? Stream.empty() : Stream.of(normalized.build());
        }
        Message.Builder normalized = message.newBuilderForType().setUnknownFields(message.getUnknownFields());
        for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
            FieldDescriptor field = entry.getKey();
            if (entry.getValue() instanceof Message child) {
                Optional<Message> value = normalizeMessage(child).findFirst();
                if (value.isEmpty()) {
                    return Stream.empty();
                }
                normalized.setField(field, value.get());
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()) {
                normalized.setField(
                        field,
                        ((List<?>) entry.getValue())
                                .stream()
                                        .flatMap(child -> normalizeMessage((Message) child))
                                        .toList());
            } else if (entry.getValue() instanceof ByteString bytes && BITMAP_FIELDS.contains(field.getName())) {
                normalized.setField(
                        field,
                        Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(
                                Bitmaps.decodeBitmap(bytes).toArray())));
            } else {
                normalized.setField(field, entry.getValue());
            }
        }
        return Stream.of(normalized.build());
    }
}

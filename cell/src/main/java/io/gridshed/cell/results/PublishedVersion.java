package io.gridshed.cell.results;

import com.github.luben.zstd.ZstdException;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.gridshed.proto.results.StoredVersion;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.FinalReleases;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.ResultRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A version in the store, with the table that holds its parts. */
record PublishedVersion(
        PublishedManifest<RegionalManifest> published,
        StoredVersion stored,
        RecordTable<BytesValue> parts,
        Consumer<Throwable> fatalErrorHandler) {

    RegionalManifest getManifest() {
        return published.manifest();
    }

    /** Returns no rows for a page past the last, which a version with another method may have. */
    List<ResultRow> readRows(int pageIndex) {
        return pageIndex < getManifest().pageCount()
                ? RowCodec.decodeRows(
                        decodePart(pageIndex, ResultEncoding::decompressBytes),
                        getManifest().formatVersion())
                : List.of();
    }

    /** Returns the page's Zstandard frame, after checking its checksum. */
    ByteString readContent(int pageIndex) {
        return decodePart(pageIndex, frame -> {
            var _ = ResultEncoding.decompressBytes(frame);
            return frame;
        });
    }

    /** Returns whether a page of the present format, with {@code root} and {@code content}, changes nothing in this version. */
    boolean isUnchanged(int pageIndex, ByteString root, ByteString content) {
        return pageIndex < getManifest().pageCount()
                && (root.equals(stored.getPartRoots(pageIndex))
                        || FinalReleases.isUnchanged(
                                readRows(pageIndex),
                                RowCodec.decodeRows(ResultEncoding.decompressBytes(content), Manifest.FORMAT_VERSION)));
    }

    List<ControlSums> readControlSums() {
        return IntStream.range(
                        getManifest().pageCount(), stored.getPublication().getPartCount())
                .mapToObj(partIndex ->
                        decodePart(partIndex, part -> ResultEncoding.decompressJson(part, ControlSums.class)))
                .toList();
    }

    List<HashCode> getPageRoots() {
        return stored.getPartRootsList().stream()
                .limit(getManifest().pageCount())
                .map(root -> HashCode.fromBytes(root.toByteArray()))
                .toList();
    }

    /** A corrupt part stops the node: every later version needs it, and only the leader publishes one. */
    private <T> T decodePart(int partIndex, Function<ByteString, T> decoder) {
        try {
            return decoder.apply(readPart(partIndex));
        } catch (ZstdException e) {
            var corruption = new IOException(
                    "The result version with attempt_id="
                            + stored.getPublication().getAttemptId() + " is corrupt in partIndex=" + partIndex,
                    e);
            fatalErrorHandler.accept(corruption);
            throw new UncheckedIOException(corruption);
        }
    }

    ByteString readPart(int partIndex) {
        return parts.getRecord(RecordKey.fromNumbers(stored.getPublication().getAttemptId(), partIndex))
                .getValue();
    }
}

package io.gridshed.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.archive.proto.ArchiveRecord;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The records and chunks of one log in an {@link ObjectStore}. Thread-safe. */
public final class LogArchive {
    private static final int FORMAT_VERSION = 1;
    private static final int SEQUENCE_DIGIT_COUNT = 19;
    private static final Pattern RECORD_NAME = Pattern.compile("0\\d{18}");

    /** With more unreadable records at its end, the archive is more likely another deployment's than damaged. */
    private static final int MAX_DAMAGED_RECORD_COUNT = 100;

    private final ObjectStore store;
    private final ArchiveCipher cipher;
    private final String name;

    /**
     * The end of the archive.
     *
     * @param head that of the last readable record
     * @param lastSequence above the sequence of {@code head} if the later records are damaged
     */
    record End(ArchiveHead head, long lastSequence) {
        End(ArchiveHead head) {
            this(head, head.getSequence());
        }

        boolean isDamaged() {
            return lastSequence > head.getSequence();
        }
    }

    /** @param secrets the deployment's backup secrets, oldest first */
    public LogArchive(ObjectStore store, List<byte[]> secrets, String site, String logName) {
        this.store = store;
        cipher = new ArchiveCipher(secrets, site);
        name = site + "/" + logName;
    }

    /** Returns the term at which a restored log starts. Every later term of that log thus names its generation. */
    public static long computeFirstTerm(int generation) {
        return (long) generation << Integer.SIZE;
    }

    static int computeGeneration(long term) {
        return (int) (term >>> Integer.SIZE);
    }

    /** Returns {@code SITE/LOG}. */
    public String getName() {
        return name;
    }

    public boolean isEmpty() throws IOException {
        return listSequences(0).isEmpty();
    }

    /** Returns the head of the last record, or one with the sequence 0 if the archive is empty. */
    public ArchiveHead readHead() throws IOException {
        List<Long> sequences = listSequences(0);
        return sequences.isEmpty()
                ? ArchiveHead.getDefaultInstance()
                : readRecord(sequences.getLast()).getHead();
    }

    /** Returns when the last record was created, if there is one. Needs no secret. */
    public Optional<Instant> findLastWriteTime() throws IOException {
        List<Long> sequences = listSequences(0);
        return sequences.isEmpty()
                ? Optional.empty()
                : Optional.of(store.readCreationTime(formatRecordKey(sequences.getLast()))
                        .truncatedTo(ChronoUnit.MILLIS));
    }

    /** @param known the head that the caller has last seen, which shortens the listing */
    End findEnd(ArchiveHead known) throws IOException {
        List<Long> sequences = listSequences(Math.max(0, known.getSequence() - 1));
        if (sequences.equals(List.of(known.getSequence()))) {
            return new End(known);
        }
        if (sequences.isEmpty()) {
            return known.getSequence() == 0 ? new End(known) : findEnd(ArchiveHead.getDefaultInstance());
        }
        DamagedArchiveException damage = null;
        for (long sequence : Iterables.limit(sequences.reversed(), MAX_DAMAGED_RECORD_COUNT)) {
            try {
                return new End(
                        sequence == known.getSequence()
                                ? known
                                : readRecord(sequence).getHead(),
                        sequences.getLast());
            } catch (DamagedArchiveException e) {
                damage = e;
            }
        }
        throw requireNonNull(damage);
    }

    /** Returns the head of the last readable record before {@code sequence}, or one with the sequence 0. */
    ArchiveHead findHeadBefore(long sequence) throws IOException {
        for (long earlier = sequence - 1; earlier > 0 && earlier >= sequence - MAX_DAMAGED_RECORD_COUNT; earlier--) {
            try {
                return readRecord(earlier).getHead();
            } catch (DamagedArchiveException _) {
                // It is damaged, or obsolete and deleted.
            }
        }
        return ArchiveHead.getDefaultInstance();
    }

    /** Returns false if another writer has taken the record's sequence. */
    boolean createRecord(ArchiveRecord.Builder record) throws IOException {
        return createObject(
                formatRecordKey(record.getHead().getSequence()),
                record.setFormatVersion(FORMAT_VERSION).build().toByteArray());
    }

    ArchiveRecord readRecord(long sequence) throws IOException {
        String key = formatRecordKey(sequence);
        ArchiveRecord record = ArchiveRecord.parseFrom(readObject(key));
        if (record.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException("object=%s has format_version=%d, expected %d"
                    .formatted(key, record.getFormatVersion(), FORMAT_VERSION));
        }
        return record;
    }

    List<Long> listSequences(long afterSequence) throws IOException {
        List<Long> sequences = store.listNames(name + "/records", formatSequence(afterSequence)).stream()
                .filter(RECORD_NAME.asMatchPredicate())
                .map(Long::valueOf)
                .collect(Collectors.toCollection(ArrayList::new));
        if (!store.hasCurrentListings()) {
            for (long next = Iterables.getLast(sequences, afterSequence) + 1;
                    store.readObject(formatRecordKey(next)).isPresent();
                    next++) {
                sequences.add(next);
            }
        }
        return sequences;
    }

    void deleteRecord(long sequence) throws IOException {
        store.deleteObject(formatRecordKey(sequence));
    }

    String computeContentHash(byte[] content) {
        return cipher.computeContentHash(content);
    }

    void createChunk(String chunkName, byte[] content) throws IOException {
        String key = formatChunkKey(chunkName);
        if (!createObject(key, content)) {
            try {
                readObject(key);
            } catch (DamagedArchiveException _) {
                store.deleteObject(key);
                createObject(key, content);
            }
        }
    }

    byte[] readChunk(String chunkName) throws IOException {
        return readObject(formatChunkKey(chunkName));
    }

    List<String> listChunkNames() throws IOException {
        return store.listNames(name + "/chunks", "").stream()
                .filter(ChunkNames::isChunkName)
                .toList();
    }

    void deleteChunk(String chunkName) throws IOException {
        store.deleteObject(formatChunkKey(chunkName));
    }

    private boolean createObject(String key, byte[] content) throws IOException {
        return store.createObject(key, cipher.encryptObject(key, content));
    }

    private byte[] readObject(String key) throws IOException {
        return cipher.readObject(store, key);
    }

    String formatRecordKey(long sequence) {
        return name + "/records/" + formatSequence(sequence);
    }

    private String formatChunkKey(String chunkName) {
        return name + "/chunks/" + chunkName;
    }

    private static String formatSequence(long sequence) {
        return Strings.padStart(Long.toString(sequence), SEQUENCE_DIGIT_COUNT, '0');
    }
}

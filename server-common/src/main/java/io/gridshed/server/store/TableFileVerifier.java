package io.gridshed.server.store;

import io.gridshed.replication.FileVerifier;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the footer and every block of a table file of RocksDB. */
public final class TableFileVerifier implements FileVerifier {
    static final String SUFFIX = ".sst";

    @Override
    public String getSuffix() {
        return SUFFIX;
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        RocksDatabase.loadLibrary();
        try (Options options = RocksDatabase.createOptions();
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}

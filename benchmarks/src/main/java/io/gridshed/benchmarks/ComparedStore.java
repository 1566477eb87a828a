package io.gridshed.benchmarks;

import java.io.IOException;
import java.sql.SQLException;

/** A store that starts empty, and takes one {@link Workload}. */
interface ComparedStore extends AutoCloseable {
    /** Returns the product and its version. */
    String getName() throws SQLException;

    /** Returns once the readings of that transaction of the workload are durable. Called from many threads. */
    void commitTransaction(int transactionIndex) throws SQLException;

    /** Completes the work that the commits have deferred, so that a restart needs no log. */
    void writeCheckpoint() throws SQLException;

    /** Reads every stored reading. */
    Checksum readChecksum() throws SQLException;

    @Override
    void close() throws IOException, SQLException;
}

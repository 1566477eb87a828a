package io.gridshed.benchmarks;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** A DuckDB file in this process, loaded through one connection and appender per thread. */
final class DuckDbStore extends SqlStore {
    private final Workload workload;
    private final DuckDBConnection database;

    DuckDbStore(Workload workload, Path directory) throws SQLException {
        this.workload = workload;
        database = DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("readings.duckdb"))
                .unwrap(DuckDBConnection.class);
        executeStatement("SET GLOBAL preserve_insertion_order = false");
        executeStatement("SET GLOBAL checkpoint_threshold = '1GB'");
        createTable();
    }

    @Override
    DuckDBConnection openConnection() throws SQLException {
        return database.duplicate();
    }

    @Override
    public void commitTransaction(int transactionIndex) throws SQLException {
        try (DuckDBConnection connection = openConnection()) {
            connection.setAutoCommit(false);
            // The driver begins a transaction at the first statement. Without one, each flush would commit.
            try (var statement = connection.createStatement()) {
                statement.execute("SELECT 1");
            }
            try (DuckDBAppender appender = connection.createAppender("readings")) {
                workload.generateTransaction(transactionIndex, (deviceIndex, firstIntervalIndex, wattHours) -> {
                    for (int offset = 0; offset < wattHours.length; offset++) {
                        appender.beginRow()
                                .append(deviceIndex)
                                .append(firstIntervalIndex + offset)
                                .append(wattHours[offset])
                                .append((short) 0)
                                .endRow();
                    }
                });
                appender.flush();
            }
            connection.commit();
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}

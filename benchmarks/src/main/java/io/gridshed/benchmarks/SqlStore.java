package io.gridshed.benchmarks;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** A database with a row per reading. As both manuals advise for bulk loads, the table has no index or constraint. */
abstract class SqlStore implements ComparedStore {
    /** Returns a new connection in auto-commit mode. */
    abstract Connection openConnection() throws SQLException;

    final void createTable() throws SQLException {
        executeStatement("CREATE TABLE readings"
                + " (device_index integer, interval_index integer, energy_wh integer, curtailed_s smallint)");
    }

    final void executeStatement(String sql) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public final String getName() throws SQLException {
        try (Connection connection = openConnection()) {
            return connection.getMetaData().getDatabaseProductName() + " "
                    + connection.getMetaData().getDatabaseProductVersion();
        }
    }

    @Override
    public final void writeCheckpoint() throws SQLException {
        executeStatement("CHECKPOINT");
    }

    @Override
    public final Checksum readChecksum() throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(Checksum.QUERY)) {
            result.next();
            return new Checksum(result.getLong(1), result.getLong(2));
        }
    }
}

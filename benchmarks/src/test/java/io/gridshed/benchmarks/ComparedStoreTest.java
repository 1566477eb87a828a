package io.gridshed.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaves out PostgreSQL, which needs an installed server and a user other than root. */
class ComparedStoreTest {
    @ParameterizedTest
    @CsvSource({"backlog, 1, 576", "current, 72, 1"})
    void storesEveryReadingOfTheWorkload(String name, int roundCount, int readingsPerUpload, @TempDir Path directory)
            throws Exception {
        var workload = new Workload(name, 20, roundCount, readingsPerUpload);
        try (var gridshed = new GridshedStore(workload, Files.createDirectory(directory.resolve("gridshed")));
                var duckDb = new DuckDbStore(workload, Files.createDirectory(directory.resolve("duckdb")))) {
            for (ComparedStore store : List.of(gridshed, duckDb)) {
                for (int index = 0; index < workload.getTransactionCount(); index++) {
                    store.commitTransaction(index);
                }
                store.writeCheckpoint();

                assertThat(store.readChecksum()).as(store.getName()).isEqualTo(workload.computeChecksum());
            }
        }
    }
}

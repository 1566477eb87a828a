package io.gridshed.cli.results;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a center and the region north. */
abstract class OneRegionFixture {
    @TempDir
    Path directory;

    ResultCluster cluster;
    SimulatedRegion north;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ResultCluster(directory.resolve("cluster"), "north");
        north = cluster.regions.getFirst();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }
}

package io.gridshed.cli.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The comparison's workload on one server, at one fleet size. */
interface ServerBenchmark {
    /** Starts the server in the new directory {@code runDirectory}, measures it and stops it. */
    Map<Measure, Double> measureServer(Path runDirectory) throws IOException, InterruptedException;
}

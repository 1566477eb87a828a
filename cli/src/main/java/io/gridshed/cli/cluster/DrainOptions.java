package io.gridshed.cli.cluster;

import io.gridshed.cli.operator.Converters;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The options of the commands that take a node out of its site, as a picocli mixin. */
final class DrainOptions {
    @Option(
            names = "--min-ready",
            paramLabel = "all|majority|none",
            description = "What must be ready in a site without the node: all other nodes (the default), a majority of"
                    + " the voters, or nothing.")
    SiteMargin margin = SiteMargin.ALL;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description =
                    "The longest wait for a site's other nodes, for a drain, and for a node's return (default: 5m).")
    private long timeoutSeconds = 300;

    StepWaiter createWaiter(String processId, Consumer<String> progressListener) {
        return new StepWaiter(processId, Duration.ofSeconds(timeoutSeconds), progressListener);
    }
}

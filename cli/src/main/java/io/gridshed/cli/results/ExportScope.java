package io.gridshed.cli.results;

import picocli.CommandLine.Option;

/** What an export contains, as a picocli mixin. An audit has to be told, so that a removed file cannot pass. */
final class ExportScope {
    @Option(
            names = "--newest-only",
            description = "The export has the manifests of all versions, but the rows of only the newest.")
    boolean isNewestOnly;

    @Option(names = "--no-readings", description = "The export has no readings, so its rows cannot be recomputed.")
    boolean isWithoutReadings;
}

package io.gridshed.cli.results;

import com.google.common.collect.ImmutableList;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.RowCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The files of an export. */
record ExportLayout(Path directory) {
    static final String VERSION_PREFIX = "version-";
    static final String MANIFEST_FILE = "manifest.json";
    static final String SIGNATURE_FILE = "manifest.sig";
    static final String PAGES_FILE = "pages.csv";
    static final String ROWS_FILE = "rows.csv";
    static final String READINGS_FILE = "readings.csv";

    static final List<String> PAGE_COLUMNS = List.of("page", "root");

    static final List<String> READING_COLUMNS =
            List.of("device_id", "interval_start", "interval_seconds", "energy_wh", "flags");

    static List<String> listRowColumns(Manifest manifest) {
        return ImmutableList.<String>builder()
                .addAll(RowCodec.listColumns(manifest.formatVersion()))
                .add(RowWriter.ROW_HASH_COLUMN)
                .build();
    }

    /** Returns the directory of one of the center's versions. */
    Path getVersionDirectory(int version) {
        return directory.resolve(VERSION_PREFIX + version);
    }

    Path getRegionDirectory(String region) {
        return directory.resolve("regions").resolve(region);
    }

    Path getRegionalDirectory(String region, int version) {
        return getRegionDirectory(region).resolve(VERSION_PREFIX + version);
    }

    static List<Path> listManifestFiles(Path versionDirectory) {
        return List.of(versionDirectory.resolve(MANIFEST_FILE), versionDirectory.resolve(SIGNATURE_FILE));
    }

    /** Returns the files that a regional version has in a complete export. */
    List<Path> listRegionalFiles(String region, int version) {
        return Stream.of(MANIFEST_FILE, SIGNATURE_FILE, PAGES_FILE, ROWS_FILE, READINGS_FILE)
                .map(getRegionalDirectory(region, version)::resolve)
                .toList();
    }

    Path getIntervalsFile() {
        return directory.resolve("intervals.csv");
    }

    Path getTotalsFile() {
        return directory.resolve("totals.csv");
    }

    Path getSplitHomesFile() {
        return directory.resolve("split-homes.csv");
    }
}

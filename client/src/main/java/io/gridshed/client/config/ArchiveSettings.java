package io.gridshed.client.config;

import org.jspecify.annotations.Nullable;

/**
 * The section {@code settings.archive} of {@code cluster.yaml}.
 *
 * @param url {@code file:/PATH}, or {@code s3://BUCKET/PREFIX?endpoint=URL&region=NAME}. Only a local cluster may omit it.
 */
public record ArchiveSettings(@Nullable String url) {
    public static final String SECTION = "archive";

    public static ArchiveSettings readSettings(ClusterConfig config) {
        return config.getSettings(SECTION, ArchiveSettings.class, new ArchiveSettings(null));
    }
}

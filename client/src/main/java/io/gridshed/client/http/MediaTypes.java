package io.gridshed.client.http;

/** The media types of request and response bodies. */
public final class MediaTypes {
    public static final String JSON = "application/json";
    public static final String CSV = "text/csv";
    /** One JSON document per line. */
    public static final String ZSTANDARD = "application/zstd";

    public static final String JSON_LINES = "application/x-ndjson";

    private MediaTypes() {}
}

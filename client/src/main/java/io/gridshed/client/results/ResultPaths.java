package io.gridshed.client.results;

/** The path templates of one region's result versions. */
public final class ResultPaths {
    public static final String VERSIONS_PATH = "/v1/events/{event_id}/results/regions/{region}/versions";
    public static final String ROWS_PATH = VERSIONS_PATH + "/{version}/pages/{page}/rows";
    public static final String CONTENT_PATH = VERSIONS_PATH + "/{version}/pages/{page}/content";
    public static final String EVIDENCE_PATH = VERSIONS_PATH + "/{version}/pages/{page}/evidence";
    public static final String CHANGES_PATH = VERSIONS_PATH + "/{version}/pages/{page}/changes";
    public static final String PROOF_PATH = VERSIONS_PATH + "/{version}/proof";

    private ResultPaths() {}
}

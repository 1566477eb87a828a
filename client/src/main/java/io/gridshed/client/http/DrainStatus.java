package io.gridshed.client.http;

import java.util.List;

/** What a draining node has yet to hand over. It may exit once {@code pendingWork} is empty. */
public record DrainStatus(List<Work> pendingWork) {
    public static final String PATH = "/v1/node/drain";
    public static final String RESTART_PATH = "/v1/node/restart";

    public enum Work {
        LEADERSHIP,
        DEVICES,

        /** Changes, such as imports, that began before the drain. */
        REQUESTS
    }
}

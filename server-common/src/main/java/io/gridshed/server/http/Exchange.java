package io.gridshed.server.http;

import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of an HTTP request and its response that a {@link Request} uses. */
public interface Exchange {
    @Nullable
    String findHeader(String name);

    default boolean isHeadRequest() {
        return false;
    }

    String getPathParameter(String name);

    List<String> getQueryParameters(String name);

    /** Returns the body, which fails with status 413 once it exceeds {@code maxBytes}. */
    InputStream openBody(long maxBytes);

    void setResponseHeader(String name, String value);

    void setResponseStatus(int statusCode);
}

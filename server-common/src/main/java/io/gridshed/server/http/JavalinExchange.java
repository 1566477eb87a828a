package io.gridshed.server.http;

import io.javalin.http.Context;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An exchange of the HTTPS server. */
record JavalinExchange(Context context) implements Exchange {
    /** The request's attribute that has its body, which enforces the route's limit. */
    static final String BODY_ATTRIBUTE = "gridshed.body";

    @Override
    public @Nullable String findHeader(String name) {
        return context.header(name);
    }

    @Override
    public boolean isHeadRequest() {
        return context.req().getMethod().equals("HEAD");
    }

    @Override
    public String getPathParameter(String name) {
        return context.pathParam(name);
    }

    @Override
    public List<String> getQueryParameters(String name) {
        return context.queryParams(name);
    }

    @Override
    public InputStream openBody(long maxBytes) {
        return Objects.requireNonNull(context.attribute(BODY_ATTRIBUTE));
    }

    @Override
    public void setResponseHeader(String name, String value) {
        context.header(name, value);
    }

    @Override
    public void setResponseStatus(int statusCode) {
        context.status(statusCode);
    }
}

package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.operator.ApiRequest;
import io.gridshed.server.http.Exchange;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents an {@link ApiCall} to a route's handler, in place of HTTP. */
record SimulatedExchange(ApiCall call, String idempotencyKey) implements Exchange {
    @Override
    public @Nullable String findHeader(String name) {
        return name.equals(ApiRequest.IDEMPOTENCY_KEY_HEADER) ? idempotencyKey : null;
    }

    @Override
    public String getPathParameter(String name) {
        return requireNonNull(call.parameters().get(name), name);
    }

    @Override
    public List<String> getQueryParameters(String name) {
        String value = call.parameters().get(name);
        return value == null ? List.of() : List.of(value);
    }

    @Override
    public InputStream openBody(long maxBytes) {
        return new ByteArrayInputStream(call.body().getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void setResponseHeader(String name, String value) {}

    @Override
    public void setResponseStatus(int statusCode) {}
}

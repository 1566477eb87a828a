package io.gridshed.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One HTTP request, already authenticated and authorized for its route. */
public final class Request {

    private final Exchange exchange;
    private final Route route;
    private final @Nullable Principal principal;

    Request(Context context, Route route, @Nullable Principal principal) {
        this(new JavalinExchange(context), route, principal);
    }

    public Request(Exchange exchange, Route route, @Nullable Principal principal) {
        this.exchange = exchange;
        this.route = route;
        this.principal = principal;
    }

    /** Returns the caller of a route that requires a role. */
    public Principal getPrincipal() {
        return requireNonNull(principal, "The route requires no token");
    }

    /** Returns the {@code Idempotency-Key} header, or a new random key if there is none. */
    public String getIdempotencyKey() {
        String key = exchange.findHeader(ApiRequest.IDEMPOTENCY_KEY_HEADER);
        if (key == null) {
            return UUID.randomUUID().toString();
        }
        Checks.checkIdempotencyKey(key);
        return key;
    }

    public String getPathParameter(String name) {
        return exchange.getPathParameter(name);
    }

    public long getIntegerPathParameter(String name, long min, long max) {
        return Checks.parseInteger(name, getPathParameter(name), min, max);
    }

    public Optional<String> findQueryParameter(String name) {
        return getQueryParameters(name).stream().findFirst();
    }

    /** Returns every value of a query parameter that may be repeated. */
    public List<String> getQueryParameters(String name) {
        checkArgument(route.queryParameters().containsKey(name), "The route declares no query parameter %s", name);
        return exchange.getQueryParameters(name);
    }

    public Optional<Long> findIntegerQueryParameter(String name, long min, long max) {
        return findQueryParameter(name).map(text -> Checks.parseInteger(name, text, min, max));
    }

    /** Returns whether the query parameter is {@code true} or present without a value. */
    public boolean getBooleanQueryParameter(String name) {
        String text = findQueryParameter(name).orElse("false");
        return switch (text) {
            case "true", "" -> true;
            case "false" -> false;
            default -> throw new InvalidInputException("%s='%s' must be true or false".formatted(name, text));
        };
    }

    public PageRequest getPageRequest() {
        long limit =
                findIntegerQueryParameter("limit", 1, PageRequest.MAX_LIMIT).orElse((long) PageRequest.DEFAULT_LIMIT);
        return new PageRequest(findQueryParameter("cursor").orElse(null), (int) limit);
    }

    public int getAfterRoundNumber() {
        return findIntegerQueryParameter("after_round", 0, Integer.MAX_VALUE)
                .map(Long::intValue)
                .orElse(0);
    }

    /** Reads the body as JSON whatever its {@code Content-Type}, so that {@code curl -d} works. No body means {}. */
    public <T> T readJson(Class<T> type) throws IOException {
        byte[] body = openBody().readAllBytes();
        try {
            T value = Mappers.REQUEST_JSON
                    .readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body.length == 0 ? "{}".getBytes(UTF_8) : body);
            if (value == null) {
                throw new InvalidInputException("The request body must be a JSON object");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(JsonErrors.describeError(e), e);
        }
    }

    /** Returns the body, which fails with status 413 once it exceeds the route's limit. */
    public InputStream openBody() {
        return exchange.openBody(route.maxBodyBytes());
    }

    public Optional<String> findHeader(String name) {
        return Optional.ofNullable(exchange.findHeader(name));
    }

    public boolean isHeadRequest() {
        return exchange.isHeadRequest();
    }

    public void setResponseHeader(String name, String value) {
        exchange.setResponseHeader(name, value);
    }

    public void setResponseStatus(int statusCode) {
        exchange.setResponseStatus(statusCode);
    }
}

package io.gridshed.client.http;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** A JSON response whose HTTP status code depends on its content. Other responses have status 200. */
public interface StatusCodeProvider {
    @JsonIgnore
    int getStatusCode();
}

package io.gridshed.client.http;

/** The answer of a health check that passed. */
public record Health(String status) {}

package io.gridshed.simulator.deterministic.runtime;

import io.grpc.ServerServiceDefinition;

/** A gRPC service and the process in which it runs. */
public record RpcEndpoint(SimulatedProcess process, ServerServiceDefinition service) {}

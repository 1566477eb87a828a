package io.gridshed.simulator.deterministic.runtime;

import io.grpc.BindableService;
import io.grpc.ServerMethodDefinition;
import java.util.Map;

/** The gRPC methods of a process, by their full names. */
public record RpcEndpoint(SimulatedProcess process, Map<String, ServerMethodDefinition<?, ?>> methods) {
    public void addService(BindableService service) {
        service.bindService()
                .getMethods()
                .forEach(method -> methods.put(method.getMethodDescriptor().getFullMethodName(), method));
    }
}

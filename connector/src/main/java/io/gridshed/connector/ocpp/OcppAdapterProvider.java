package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.format.Mappers;
import io.gridshed.connector.api.Adapter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AdapterProvider;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;

public final class OcppAdapterProvider implements AdapterProvider {
    @Override
    public String getKind() {
        return "ocpp";
    }

    @Override
    public Adapter startAdapter(AdapterContext context) throws IOException {
        SslContext tlsContext = SslContextBuilder.forServer(
                        context.files().certificateFile().toFile(),
                        context.files().keyFile().toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        return new OcppServer(
                new OcppContext(
                        context.link(), parseSettings(context), context.readingIntervalSeconds(), context.metrics()),
                context.bindAddress(),
                tlsContext);
    }

    private static OcppSettings parseSettings(AdapterContext context) {
        try {
            return Mappers.YAML.treeToValue(context.settings(), OcppSettings.class);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(
                    "Invalid settings of connector=" + context.connectorName() + ": " + Mappers.describeError(e));
        }
    }
}

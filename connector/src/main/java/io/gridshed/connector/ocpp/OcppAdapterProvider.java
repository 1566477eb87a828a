package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.config.TlsIdentity;
import io.gridshed.connector.api.Adapter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AdapterProvider;
import io.gridshed.connector.api.AdapterSettings;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.util.function.Supplier;

public final class OcppAdapterProvider implements AdapterProvider {
    @Override
    public String getKind() {
        return "ocpp";
    }

    @Override
    public void checkSettings(String connectorName, JsonNode settings) {
        var _ = AdapterSettings.parseSettings(connectorName, settings, OcppSettings.class);
    }

    @Override
    public Adapter startAdapter(AdapterContext context) throws IOException {
        Supplier<SslContext> tlsContext = TlsIdentity.followFiles(
                context.files().certificateFile(),
                context.files().keyFile(),
                identity -> SslContextBuilder.forServer(identity.key(), identity.chain())
                        .protocols("TLSv1.3", "TLSv1.2")
                        .build());
        OcppSettings settings =
                AdapterSettings.parseSettings(context.connectorName(), context.settings(), OcppSettings.class);
        return new OcppServer(
                new OcppContext(
                        context.link(),
                        settings,
                        context.readingIntervalSeconds(),
                        context.metrics(),
                        new ModelQualifications(settings.qualifiedModels(), context.cacheDirectory())),
                context.bindAddress(),
                tlsContext);
    }
}

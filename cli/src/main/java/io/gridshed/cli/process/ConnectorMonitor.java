package io.gridshed.cli.process;

import com.google.common.net.HostAndPort;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.http.HttpClients;
import java.io.IOException;
import java.net.Proxy;
import java.time.Duration;
import okhttp3.Dns;
import okhttp3.OkHttpClient;
import okhttp3.Request;

/** Asks the connector processes of a cluster whether they are ready. */
final class ConnectorMonitor {
    private final OkHttpClient client;

    ConnectorMonitor(ClusterDirectory directory) {
        client = HttpClients.createBuilder(directory.getSecrets().getAuthorityCertificateFile(), Dns.SYSTEM)
                .proxy(Proxy.NO_PROXY)
                .callTimeout(Duration.ofSeconds(2))
                .build();
    }

    boolean isReady(ConnectorProcessConfig process) {
        var request = new Request.Builder()
                .url("https://" + HostAndPort.fromParts(process.publicHost(), process.getStatusPort())
                        + "/health/ready")
                .header("Connection", "close")
                .build();
        try (var response = client.newCall(request).execute()) {
            return response.isSuccessful();
        } catch (IOException _) {
            return false;
        }
    }
}

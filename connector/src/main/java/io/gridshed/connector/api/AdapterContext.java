package io.gridshed.connector.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * What a connector process gives its adapter.
 *
 * @param connectorName the value of its devices' {@code connector} column, which is the same in every region
 * @param region the process's cell
 * @param regionCellCount the cells of that region in which the connector runs. They divide any quota of the region.
 * @param bindAddress where the adapter listens, if it is a server
 * @param settings the connector's {@code settings} in {@code cluster.yaml}; an empty object if it has none
 * @param cacheDirectory for what the adapter can find out again. It need not exist, and the connector's processes on one machine share it.
 */
public record AdapterContext(
        String connectorName,
        String region,
        int regionCellCount,
        InetSocketAddress bindAddress,
        int readingIntervalSeconds,
        JsonNode settings,
        CredentialFiles files,
        Path cacheDirectory,
        CellLink link,
        MeterRegistry metrics) {
    /**
     * @param certificateFile the process's TLS certificate in PEM, valid for its {@code public_host}
     * @param secretFile the adapter's own secret, such as a vendor's API key. {@code connector add} writes a random one.
     */
    public record CredentialFiles(Path authorityFile, Path certificateFile, Path keyFile, Path secretFile) {}
}

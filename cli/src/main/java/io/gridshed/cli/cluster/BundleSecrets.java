package io.gridshed.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.auth.TokenAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Selects what a bundle gets of the administration directory's secrets, as texts by file. */
record BundleSecrets(ClusterSecrets secrets, ClusterConfig config) {
    Map<Path, String> readConnectorFiles(String connectorName, String processId) {
        return readFiles(List.of(
                secrets.getAuthorityCertificateFile(),
                secrets.getConnectorCertificateFile(processId),
                secrets.getConnectorKeyFile(processId),
                secrets.getConnectorSecretFile(connectorName)));
    }

    Map<Path, String> readNodeFiles(NodeConfig node) throws IOException {
        Map<Path, String> files = new HashMap<>(readFiles(List.of(
                secrets.getAuthorityCertificateFile(),
                secrets.getNodeCertificateFile(node.id()),
                secrets.getNodeKeyFile(node.id()),
                secrets.getResultsPublicKeyFile())));
        files.put(secrets.getResultsKeyFile(), readFile(secrets.findResultsKeyFile(node.site())));
        if (node.isCenter()) {
            files.putAll(readFiles(List.of(secrets.getDeviceSecretFile(), secrets.getTokenSecretFile())));
            files.putAll(readFiles(listConfiguredFiles()));
        } else {
            files.put(
                    secrets.getDeviceSecretFile(),
                    KeyFiles.formatSecrets(secrets.readDeviceSecrets(config, node.site())));
            files.put(
                    secrets.getTokenVerificationFile(),
                    KeyFiles.formatSecrets(new TokenAuthority(secrets.readTokenSecrets()).getVerificationKeys()));
        }
        if (node.isVoter()) {
            files.put(
                    secrets.getBackupSecretFile(),
                    KeyFiles.formatSecrets(KeyFiles.readSecrets(secrets.getBackupSecretFile(), node.site())));
            if (ArchiveLocations.needsCredentials(ArchiveLocations.resolveUrl(config, secrets))) {
                files.putAll(readFiles(List.of(secrets.getArchiveCredentialsFile())));
            }
        }
        return files;
    }

    /** Lists the files in the secrets directory that the center's settings name. */
    private List<Path> listConfiguredFiles() {
        return Stream.of("openadr", "oidc")
                .flatMap(section -> Stream.ofNullable(config.settings().get(section)))
                .flatMap(section ->
                        Stream.of("client_secret_file", "ca_file").flatMap(key -> section.findValues(key).stream()))
                .filter(JsonNode::isTextual)
                .map(name -> secrets.directory().resolve(name.asText()).normalize())
                .filter(file -> file.startsWith(secrets.directory()))
                .toList();
    }

    private static Map<Path, String> readFiles(List<Path> files) {
        return Maps.toMap(files, BundleSecrets::readFile);
    }

    private static String readFile(Path file) {
        Checks.checkInput(
                Files.exists(file),
                file + " does not exist. 'gridshed certificate issue' creates a node's certificate.");
        return KeyFiles.readText(file) + "\n";
    }
}

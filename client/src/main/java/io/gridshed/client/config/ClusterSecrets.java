package io.gridshed.client.config;

import com.google.common.primitives.Bytes;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.List;

/** The files in a cluster's secrets directory. Certificates are PEM; private keys are PKCS #8 in PEM. */
public record ClusterSecrets(Path directory) {
    /** Returns the certificate that nodes, operators and MQTT devices trust. It is not secret. */
    public Path getAuthorityCertificateFile() {
        return directory.resolve("ca.pem");
    }

    /** Returns the key that signs node certificates. No node needs it. */
    public Path getAuthorityKeyFile() {
        return directory.resolve("ca-key.pem");
    }

    public Path getNodeCertificateFile(String nodeId) {
        return directory.resolve("node-" + nodeId + ".pem");
    }

    public Path getNodeKeyFile(String nodeId) {
        return directory.resolve("node-" + nodeId + "-key.pem");
    }

    public Path getConnectorCertificateFile(String processId) {
        return directory.resolve("connector-" + processId + ".pem");
    }

    public Path getConnectorKeyFile(String processId) {
        return directory.resolve("connector-" + processId + ".key");
    }

    /** Returns the file with an adapter's own secret, such as a vendor's API key. */
    public Path getConnectorSecretFile(String connectorName) {
        return directory.resolve("connector-" + connectorName + ".secret");
    }

    public Path getDeviceSecretFile() {
        return directory.resolve("device-secret");
    }

    public Path getTokenSecretFile() {
        return directory.resolve("token-secret");
    }

    /** Returns the file with the first administrator's bearer token. No node needs it. */
    public Path getAdministratorTokenFile() {
        return directory.resolve("admin.token");
    }

    /** Returns the file with the keys that encrypt the archive and backups. */
    public Path getBackupSecretFile() {
        return directory.resolve("backup-secret");
    }

    /** Returns the YAML file with the {@code access_key_id} and {@code secret_access_key} of an S3 archive. */
    public Path getArchiveCredentialsFile() {
        return directory.resolve("archive-credentials.yaml");
    }

    public Path getResultsKeyFile() {
        return directory.resolve("results-key.pem");
    }

    /** Returns every key that has signed result manifests, for auditors. They are not secret. */
    public Path getResultsPublicKeyFile() {
        return directory.resolve("results-public.pem");
    }

    /** Returns the files that one node reads. */
    public List<Path> listNodeFiles(String nodeId) {
        return List.of(
                getAuthorityCertificateFile(),
                getNodeCertificateFile(nodeId),
                getNodeKeyFile(nodeId),
                getDeviceSecretFile(),
                getTokenSecretFile(),
                getResultsKeyFile(),
                getResultsPublicKeyFile());
    }

    /** Reads the secrets from which device keys are derived, concatenated, oldest first. */
    public byte[] readDeviceSecret() {
        return Bytes.concat(KeyFiles.readSecrets(getDeviceSecretFile()).toArray(byte[][]::new));
    }

    /** Reads the secrets that authenticate bearer tokens, oldest first. */
    public List<byte[]> readTokenSecrets() {
        return KeyFiles.readSecrets(getTokenSecretFile());
    }

    public String readAdministratorToken() {
        return KeyFiles.readText(getAdministratorTokenFile());
    }

    /** Reads the Ed25519 key that signs result manifests. */
    public PrivateKey readResultsKey() {
        return KeyFiles.readPrivateKey(getResultsKeyFile(), "Ed25519");
    }
}

package io.gridshed.client.config;

import com.google.common.collect.Lists;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import java.nio.file.Files;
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

    /** Returns the file that a region's bundle has in place of {@link #getTokenSecretFile}. */
    public Path getTokenVerificationFile() {
        return directory.resolve("token-verification-keys");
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

    /** Returns the file with the only results key of a bundle, or of a cluster whose secrets are not split yet. */
    public Path getResultsKeyFile() {
        return directory.resolve("results-key.pem");
    }

    public Path getResultsKeyFile(String site) {
        return directory.resolve("results-" + site + "-key.pem");
    }

    /** Returns the file with the key that {@code site} signs with. */
    public Path findResultsKeyFile(String site) {
        return Files.exists(getResultsKeyFile(site)) || !Files.exists(getResultsKeyFile())
                ? getResultsKeyFile(site)
                : getResultsKeyFile();
    }

    /** Returns every key that has signed result manifests, for auditors. They are not secret. */
    public Path getResultsPublicKeyFile() {
        return directory.resolve("results-public.pem");
    }

    /** Reads the secrets from which the center derives every device's key, oldest first. */
    public List<Secret> readDeviceSecrets() {
        return KeyFiles.readSecrets(getDeviceSecretFile());
    }

    /** Reads the secrets from which {@code region} derives the keys that were issued for it. */
    public List<Secret> readDeviceSecrets(ClusterConfig config, String region) {
        return KeyFiles.readSecrets(getDeviceSecretFile(), DeviceKeyDeriver.getHolder(config.getCellIndex(region)));
    }

    /** Reads the secrets that authenticate bearer tokens, oldest first. */
    public List<Secret> readTokenSecrets() {
        return KeyFiles.readSecrets(
                Files.exists(getTokenVerificationFile()) ? getTokenVerificationFile() : getTokenSecretFile());
    }

    /** Reads the secrets of one site's archive, oldest first. */
    public List<byte[]> readArchiveSecrets(String site) {
        return Lists.transform(KeyFiles.readSecrets(getBackupSecretFile(), site), Secret::bytes);
    }

    public String readAdministratorToken() {
        return KeyFiles.readText(getAdministratorTokenFile());
    }

    /** Reads the Ed25519 key that signs result manifests. */
    public PrivateKey readResultsKey(String site) {
        return KeyFiles.readPrivateKey(findResultsKeyFile(site), "Ed25519");
    }
}

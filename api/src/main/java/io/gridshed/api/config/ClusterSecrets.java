package io.gridshed.api.config;

import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.HexFormat;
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

    public Path getResultsKeyFile() {
        return directory.resolve("results-key.pem");
    }

    /** Returns the key with which an auditor checks result manifests. It is not secret. */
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

    /** Reads the 32 bytes from which device keys are derived. */
    public byte[] readDeviceSecret() {
        return HexFormat.of().parseHex(KeyFiles.readText(getDeviceSecretFile()));
    }

    /** Reads the 32 bytes that authenticate bearer tokens. */
    public byte[] readTokenSecret() {
        return HexFormat.of().parseHex(KeyFiles.readText(getTokenSecretFile()));
    }

    public String readAdministratorToken() {
        return KeyFiles.readText(getAdministratorTokenFile());
    }

    /** Reads the Ed25519 key that signs result manifests. */
    public PrivateKey readResultsKey() {
        return KeyFiles.readPrivateKey(getResultsKeyFile(), "Ed25519");
    }

    public PublicKey readResultsPublicKey() {
        return KeyFiles.readPublicKey(getResultsPublicKeyFile(), "Ed25519");
    }
}

package io.gridshed.server.cluster;

import com.google.common.net.InetAddresses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.rpc.ConnectorIdentity;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Generates a cluster's secrets. Every file is readable by its owner alone. */
public final class SecretGenerator {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(825);
    /** Certificates are backdated, so that a node whose clock is behind accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    private SecretGenerator() {}

    /** Writes the certificate authority, a certificate per node, the device, token and backup secrets, and the results keys. */
    public static void generateSecrets(ClusterSecrets secrets, ClusterConfig config, Instant now) throws IOException {
        ClusterDirectory.createPrivateDirectories(secrets.directory());
        try {
            writeAuthority(secrets, "", now);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot generate the cluster's keys", e);
        }
        addRootSecret(secrets.getDeviceSecretFile());
        addRootSecret(secrets.getTokenSecretFile());
        addRootSecret(secrets.getBackupSecretFile());
        for (NodeConfig node : config.nodes()) {
            issueNodeCertificate(secrets, node, now);
        }
        for (ConnectorConfig connector : config.connectors()) {
            for (ConnectorProcessConfig process : connector.processes()) {
                issueConnectorCertificate(secrets, connector.name(), process, now);
            }
        }
    }

    /** Replaces the keys with which {@code sites} sign results. Earlier public keys stay, for the versions that they signed. */
    public static void addResultsKeys(ClusterSecrets secrets, List<String> sites) throws IOException {
        try {
            for (String site : sites) {
                KeyPair keyPair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
                appendSecret(
                        secrets.getResultsPublicKeyFile(),
                        "site: " + site + "\n"
                                + formatPem("PUBLIC KEY", keyPair.getPublic().getEncoded()));
                writePrivateKey(secrets.getResultsKeyFile(site), keyPair.getPrivate());
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot generate a results key", e);
        }
    }

    /** Appends a new secret to {@code file}, which need not exist. */
    public static void addRootSecret(Path file) throws IOException {
        appendSecret(file, KeyFiles.formatSecrets(List.of(createRootSecret())));
    }

    private static Secret createRootSecret() {
        byte[] bytes = new byte[Secret.LENGTH];
        RANDOM.nextBytes(bytes);
        return new Secret(bytes, Secret.Scope.ROOT);
    }

    /** Creates the authority that signs from now on. The present one stays trusted until it is retired. */
    public static void addAuthority(ClusterSecrets secrets, Instant now) throws IOException {
        Path file = secrets.getAuthorityCertificateFile();
        if (KeyFiles.readCertificates(file).size() > 1) {
            throw new InvalidInputException(file + " already has two authorities. Retire the previous one first.");
        }
        try {
            writeAuthority(secrets, KeyFiles.readText(file) + "\n", now);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot generate an authority", e);
        }
    }

    /** Stops trusting the previous authority. Refuses while one of {@code certificateFiles} depends on it. */
    public static void retireAuthority(ClusterSecrets secrets, List<Path> certificateFiles) throws IOException {
        X509Certificate authority =
                KeyFiles.readCertificates(secrets.getAuthorityCertificateFile()).getFirst();
        for (Path file : certificateFiles) {
            if (!KeyFiles.readCertificates(file)
                    .getFirst()
                    .getIssuerX500Principal()
                    .equals(authority.getSubjectX500Principal())) {
                throw new InvalidInputException(
                        file + " is signed by the previous authority. Run 'gridshed certificate issue' first.");
            }
        }
        try {
            writePem(secrets.getAuthorityCertificateFile(), "CERTIFICATE", authority.getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot encode the authority's certificate", e);
        }
    }

    /** Writes a new key and certificate for {@code node}, and its site's results key unless it has one. */
    public static void issueNodeCertificate(ClusterSecrets secrets, NodeConfig node, Instant now) throws IOException {
        if (!Files.exists(secrets.findResultsKeyFile(node.site()))) {
            addResultsKeys(secrets, List.of(node.site()));
        }
        issueCertificate(
                secrets,
                new X500Principal("CN=" + node.id()),
                List.of(node.host(), node.publicHost(), "localhost", "127.0.0.1"),
                secrets.getNodeCertificateFile(node.id()),
                secrets.getNodeKeyFile(node.id()),
                now);
    }

    /** Writes a new key and certificate for {@code process}, and the connector's secret unless it has one. */
    public static void issueConnectorCertificate(
            ClusterSecrets secrets, String connectorName, ConnectorProcessConfig process, Instant now)
            throws IOException {
        String host = process.publicHost();
        issueCertificate(
                secrets,
                new ConnectorIdentity(connectorName, process.id()).toSubject(host),
                host.equals(ClusterLayout.LOOPBACK_ADDRESS) ? List.of(host, "localhost") : List.of(host),
                secrets.getConnectorCertificateFile(process.id()),
                secrets.getConnectorKeyFile(process.id()),
                now);
        if (!Files.exists(secrets.getConnectorSecretFile(connectorName))) {
            writeSecret(
                    secrets.getConnectorSecretFile(connectorName),
                    HexFormat.of().formatHex(createRootSecret().bytes()) + "\n");
        }
    }

    private static void issueCertificate(
            ClusterSecrets secrets,
            X500Principal subject,
            List<String> hosts,
            Path certificateFile,
            Path keyFile,
            Instant now)
            throws IOException {
        PrivateKey authorityKey = KeyFiles.readPrivateKey(secrets.getAuthorityKeyFile(), KeyFiles.TLS_KEY_ALGORITHM);
        X509Certificate authority =
                KeyFiles.readCertificates(secrets.getAuthorityCertificateFile()).getFirst();
        GeneralName[] hostNames = hosts.stream()
                .distinct()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keyPair = generateTlsKeyPair();
            X509v3CertificateBuilder certificate = startCertificate(
                            authority.getSubjectX500Principal(), subject, keyPair.getPublic(), now, NODE_VALIDITY)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames));
            writePrivateKey(keyFile, keyPair.getPrivate());
            writeSecret(certificateFile, signCertificate(certificate, authorityKey));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot issue a certificate for subject=" + subject, e);
        }
    }

    /** Durably replaces {@code file} with {@code text}, readable by its owner alone. */
    public static void writeSecret(Path file, String text) throws IOException {
        // A temporary file has owner-only permissions from its creation.
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "secret", ".tmp");
        Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Each authority has its own name, so that a TLS library finds a certificate's issuer among several. */
    private static void writeAuthority(ClusterSecrets secrets, String previousCertificates, Instant now)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        var name = new X500Principal(
                "CN=Gridshed cluster authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
        KeyPair authority = generateTlsKeyPair();
        X509v3CertificateBuilder certificate = startCertificate(
                        name, name, authority.getPublic(), now, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writePrivateKey(secrets.getAuthorityKeyFile(), authority.getPrivate());
        writeSecret(
                secrets.getAuthorityCertificateFile(),
                signCertificate(certificate, authority.getPrivate()) + previousCertificates);
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal issuer, X500Principal subject, PublicKey key, Instant now, Duration validity)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static KeyPair generateTlsKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(KeyFiles.TLS_KEY_ALGORITHM);
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String signCertificate(X509v3CertificateBuilder certificate, PrivateKey signingKey)
            throws IOException, OperatorCreationException {
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey);
        return formatPem("CERTIFICATE", certificate.build(signer).getEncoded());
    }

    private static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writePem(file, "PRIVATE KEY", key.getEncoded());
    }

    private static void appendSecret(Path file, String text) throws IOException {
        writeSecret(file, Files.exists(file) ? KeyFiles.readText(file) + "\n" + text : text);
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        writeSecret(file, formatPem(type, content));
    }

    private static String formatPem(String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}

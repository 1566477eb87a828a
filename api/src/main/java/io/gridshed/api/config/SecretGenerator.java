package io.gridshed.api.config;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.stream.Stream;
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
    private static final X500Principal AUTHORITY_NAME = new X500Principal("CN=Gridshed cluster authority");
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(825);
    /** Certificates are backdated, so that a node whose clock is behind accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    private SecretGenerator() {}

    /** Writes the certificate authority, a certificate per node, the device and token secrets and the results key. */
    public static void generateSecrets(ClusterSecrets secrets, ClusterConfig config, Instant now) throws IOException {
        Files.createDirectories(
                secrets.directory(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try {
            KeyPair authority = generateTlsKeyPair();
            X509v3CertificateBuilder certificate = startCertificate(
                            AUTHORITY_NAME, authority.getPublic(), now, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeCertificate(secrets.getAuthorityCertificateFile(), certificate, authority.getPrivate());
            writePrivateKey(secrets.getAuthorityKeyFile(), authority.getPrivate());

            KeyPair results = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
            writePrivateKey(secrets.getResultsKeyFile(), results.getPrivate());
            writePem(
                    secrets.getResultsPublicKeyFile(),
                    "PUBLIC KEY",
                    results.getPublic().getEncoded());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot generate the cluster's keys", e);
        }
        writeRandomSecret(secrets.getDeviceSecretFile());
        writeRandomSecret(secrets.getTokenSecretFile());
        for (NodeConfig node : config.nodes()) {
            issueNodeCertificate(secrets, node, now);
        }
    }

    /** Writes a new key and certificate for {@code node}, replacing any earlier ones. */
    public static void issueNodeCertificate(ClusterSecrets secrets, NodeConfig node, Instant now) throws IOException {
        PrivateKey authorityKey = KeyFiles.readPrivateKey(secrets.getAuthorityKeyFile(), KeyFiles.TLS_KEY_ALGORITHM);
        PublicKey authorityPublicKey = KeyFiles.readCertificates(secrets.getAuthorityCertificateFile())
                .getFirst()
                .getPublicKey();
        GeneralName[] hostNames = Stream.of(node.host(), node.publicHost(), "localhost", "127.0.0.1")
                .distinct()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keyPair = generateTlsKeyPair();
            X509v3CertificateBuilder certificate = startCertificate(
                            new X500Principal("CN=" + node.id()), keyPair.getPublic(), now, NODE_VALIDITY)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authorityPublicKey))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames));
            writePrivateKey(secrets.getNodeKeyFile(node.id()), keyPair.getPrivate());
            writeCertificate(secrets.getNodeCertificateFile(node.id()), certificate, authorityKey);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot issue a certificate for node=" + node.id(), e);
        }
    }

    /** Durably replaces {@code file} with {@code text}, readable by its owner alone. */
    public static void writeSecret(Path file, String text) throws IOException {
        // A temporary file has owner-only permissions from its creation.
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "secret", ".tmp");
        Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal subject, PublicKey key, Instant now, Duration validity)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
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

    private static void writeCertificate(Path file, X509v3CertificateBuilder certificate, PrivateKey signingKey)
            throws IOException, OperatorCreationException {
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey);
        writePem(file, "CERTIFICATE", certificate.build(signer).getEncoded());
    }

    private static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writePem(file, "PRIVATE KEY", key.getEncoded());
    }

    private static void writeRandomSecret(Path file) throws IOException {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        writeSecret(file, HexFormat.of().formatHex(secret) + "\n");
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        writeSecret(file, text.toString());
    }
}

package io.gridshed.client.config;

import io.gridshed.client.format.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import okhttp3.tls.HandshakeCertificates;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** Reads secrets, keys and certificates. A missing or malformed file is an {@link InvalidInputException}. */
public final class KeyFiles {
    /** The key algorithm of the certificate authority and of the nodes. */
    public static final String TLS_KEY_ALGORITHM = "EC";

    private KeyFiles() {}

    public static String readText(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw describeFailure(file, e);
        }
    }

    public static PrivateKey readPrivateKey(Path file, String algorithm) {
        try {
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(new PKCS8EncodedKeySpec(readPemBlocks(file).getFirst()));
        } catch (IOException | GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    /** Reads the secrets in {@code file}: one per line, in hexadecimal, oldest first. */
    public static List<byte[]> readSecrets(Path file) {
        List<String> lines = readText(file).lines().toList();
        if (lines.isEmpty() || !lines.stream().allMatch(line -> line.matches("\\p{XDigit}{64}"))) {
            throw new InvalidInputException(file + ": each line must have 64 hexadecimal digits");
        }
        return lines.stream().map(HexFormat.of()::parseHex).toList();
    }

    public static List<PublicKey> readPublicKeys(Path file, String algorithm) {
        try {
            List<PublicKey> keys = new ArrayList<>();
            for (byte[] encoding : readPemBlocks(file)) {
                keys.add(KeyFactory.getInstance(algorithm).generatePublic(new X509EncodedKeySpec(encoding)));
            }
            return keys;
        } catch (IOException | GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    public static List<X509Certificate> readCertificates(Path file) {
        try {
            return CertificateFactory.getInstance("X.509")
                    .generateCertificates(
                            new ByteArrayInputStream(readText(file).getBytes(StandardCharsets.US_ASCII)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    /** Returns a TLS client context that trusts only the certificates in {@code authorityFile}. */
    public static SSLContext createClientContext(Path authorityFile) {
        return readTrustBundle(authorityFile).sslContext();
    }

    public static HandshakeCertificates readTrustBundle(Path authorityFile) {
        var builder = new HandshakeCertificates.Builder();
        readCertificates(authorityFile).forEach(builder::addTrustedCertificate);
        return builder.build();
    }

    /** Returns a TLS server context that presents a node's certificate. */
    public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
        try {
            char[] password = new char[0];
            KeyStore store = createKeyStore(certificateFile, keyFile, password);
            var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(store, password);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers.getKeyManagers(), null, null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw describeFailure(certificateFile, e);
        }
    }

    /** Returns a JKS store with a node's key, protected by {@code password}, and its certificate. */
    public static KeyStore createKeyStore(Path certificateFile, Path keyFile, char[] password)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry(
                "node",
                readPrivateKey(keyFile, TLS_KEY_ALGORITHM),
                password,
                readCertificates(certificateFile).toArray(X509Certificate[]::new));
        return store;
    }

    private static List<byte[]> readPemBlocks(Path file) throws IOException {
        List<byte[]> blocks = new ArrayList<>();
        try (var reader = new PemReader(new StringReader(readText(file)))) {
            for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
                blocks.add(block.getContent());
            }
        }
        if (blocks.isEmpty()) {
            throw new IOException("no PEM block");
        }
        return blocks;
    }

    private static InvalidInputException describeFailure(Path file, Exception cause) {
        return new InvalidInputException(file + ": cannot be read (" + cause + ")", cause);
    }
}

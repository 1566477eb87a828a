package io.gridshed.client.config;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.Secret;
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
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import okhttp3.tls.HandshakeCertificates;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** Reads secrets, keys and certificates. A missing or malformed file is an {@link InvalidInputException}. */
public final class KeyFiles {
    /** The key algorithm of the certificate authority and of the nodes. */
    public static final String TLS_KEY_ALGORITHM = "EC";

    private static final Pattern SECRET_LINE =
            Pattern.compile("(?<bytes>\\p{XDigit}{64})(?: (?<root>root)| for (?<holder>\\S+))?");
    private static final Pattern SITE_LINE = Pattern.compile("site: (\\S+)");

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
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            parsePemBlocks(readText(file)).getFirst()));
        } catch (IOException | GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    /** Reads the secrets in {@code file}, oldest first. A line is {@code HEX}, {@code HEX root} or {@code HEX for HOLDER}. */
    public static List<Secret> readSecrets(Path file) {
        List<Secret> secrets = new ArrayList<>();
        for (String line : readText(file).split("\\R", -1)) {
            Matcher match = SECRET_LINE.matcher(line.strip());
            if (!match.matches()) {
                throw new InvalidInputException(
                        "%s, line %d: expected 64 hexadecimal digits, and optionally 'root' or 'for HOLDER'"
                                .formatted(file, secrets.size() + 1));
            }
            byte[] bytes = HexFormat.of().parseHex(match.group("bytes"));
            secrets.add(
                    match.group("holder") != null
                            ? new Secret(bytes, Secret.Scope.DERIVED, match.group("holder"))
                            : new Secret(bytes, match.group("root") == null ? Secret.Scope.SHARED : Secret.Scope.ROOT));
        }
        return secrets;
    }

    /** Reads what {@code holder} may know of the secrets in {@code file}. */
    public static List<Secret> readSecrets(Path file, String holder) {
        List<Secret> secrets = readSecrets(file);
        if (!secrets.stream().allMatch(secret -> secret.isUsableBy(holder))) {
            throw new InvalidInputException("%s is for holder=%s, not for %s"
                    .formatted(file, secrets.getLast().holder(), holder));
        }
        return secrets.stream().map(secret -> secret.deriveSecret(holder)).toList();
    }

    /** The inverse of {@link #readSecrets(Path)}. */
    public static String formatSecrets(List<Secret> secrets) {
        return secrets.stream()
                .map(secret -> HexFormat.of().formatHex(secret.bytes())
                        + switch (secret.scope()) {
                            case SHARED -> "\n";
                            case ROOT -> " root\n";
                            case DERIVED -> " for " + secret.holder() + "\n";
                        })
                .collect(Collectors.joining());
    }

    /** Reads Ed25519 public keys by the site in the preceding line {@code site: NAME}. Earlier keys have the site "". */
    public static ListMultimap<String, PublicKey> readPublicKeysBySite(Path file) {
        ListMultimap<String, PublicKey> keys = ArrayListMultimap.create();
        try {
            for (String section : readText(file).split("(?m)^(?=site: )", -1)) {
                Matcher site = SITE_LINE.matcher(section);
                String siteName = site.find() ? site.group(1) : "";
                for (byte[] encoding : parsePemBlocks(section)) {
                    keys.put(
                            siteName,
                            KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoding)));
                }
            }
            return keys;
        } catch (IOException | GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    public static List<X509Certificate> readCertificates(Path file) {
        try {
            List<X509Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(
                            new ByteArrayInputStream(readText(file).getBytes(StandardCharsets.US_ASCII)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("no certificate");
            }
            return certificates;
        } catch (GeneralSecurityException e) {
            throw describeFailure(file, e);
        }
    }

    /** Returns a TLS client context that trusts only the present certificates in {@code authorityFile}. */
    public static SSLContext createClientContext(Path authorityFile) {
        return createClientContext(new ReloadingTrustManager(authorityFile));
    }

    public static SSLContext createClientContext(TrustManager trustManager) {
        return createContext(new KeyManager[0], new TrustManager[] {trustManager});
    }

    public static HandshakeCertificates readTrustBundle(Path authorityFile) {
        var builder = new HandshakeCertificates.Builder();
        readCertificates(authorityFile).forEach(builder::addTrustedCertificate);
        return builder.build();
    }

    /** Returns a TLS server context that presents a process's newest certificate. */
    public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
        return createContext(new KeyManager[] {new ReloadingKeyManager(certificateFile, keyFile)}, new TrustManager[0]);
    }

    private static SSLContext createContext(KeyManager[] keyManagers, TrustManager[] trustManagers) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers, trustManagers, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK has no TLS", e);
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

    private static List<byte[]> parsePemBlocks(String text) throws IOException {
        List<byte[]> blocks = new ArrayList<>();
        try (var reader = new PemReader(new StringReader(text))) {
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

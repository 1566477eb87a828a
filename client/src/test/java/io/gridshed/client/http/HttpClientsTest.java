package io.gridshed.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import okhttp3.Dns;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpClientsTest {
    @Test
    void trustsEveryRootOfABundleWithEqualSerialNumbers(@TempDir Path directory) throws Exception {
        Path bundleFile = directory.resolve("bundle.pem");
        try (var writer = new JcaPEMWriter(Files.newBufferedWriter(bundleFile))) {
            for (var name : List.of(new X500Name("CN=first"), new X500Name("CN=second"))) {
                KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
                writer.writeObject(new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ZERO,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.now()),
                                name,
                                keys.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
            }
        }

        assertThat(HttpClients.createBuilder(bundleFile, Dns.SYSTEM)
                        .build()
                        .x509TrustManager()
                        .getAcceptedIssuers())
                .hasSize(2);
    }
}

package io.gridshed.client.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.function.Supplier;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsIdentityTest {
    @Test
    void keepsThePreviousPairUntilBothFilesMatchAgain(@TempDir Path directory) throws IOException {
        HeldCertificate first = new HeldCertificate.Builder().build();
        HeldCertificate second = new HeldCertificate.Builder().build();
        Path certificateFile = Files.writeString(directory.resolve("node.pem"), first.certificatePem());
        Path keyFile = Files.writeString(directory.resolve("node-key.pem"), first.privateKeyPkcs8Pem());
        Supplier<Supplier<X509Certificate>> followFiles = () -> TlsIdentity.followFiles(
                certificateFile, keyFile, identity -> identity.chain().getFirst());
        Supplier<X509Certificate> certificate = followFiles.get();

        for (String text : new String[] {second.certificatePem(), ""}) {
            Files.writeString(certificateFile, text);
            await().during(Duration.ofMillis(1200)).until(certificate::get, first.certificate()::equals);
            assertThatThrownBy(followFiles::get).hasMessageContaining("node.pem");
        }
        Files.writeString(certificateFile, second.certificatePem());
        Files.writeString(keyFile, second.privateKeyPkcs8Pem());

        await().untilAsserted(() -> assertThat(certificate.get()).isEqualTo(second.certificate()));
    }
}

package io.gridshed.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.files.format.Checks;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.log.SnapshotArchives;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;

/** Encrypts and authenticates the archives of a backup under one secret. The file's name is authenticated too. */
final class BackupCipher {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 1 << 20;

    private final byte[] secret;

    private BackupCipher(byte[] secret) {
        this.secret = secret;
    }

    /** Returns a cipher for each of the cluster's backup secrets, oldest first. */
    static List<BackupCipher> readCiphers(ClusterSecrets secrets) {
        List<Secret> backupSecrets = KeyFiles.readSecrets(secrets.getBackupSecretFile());
        Checks.checkInput(
                backupSecrets.getLast().scope() != Secret.Scope.DERIVED,
                secrets.getBackupSecretFile() + " is that of one site. Run this in the administration directory.");
        return backupSecrets.stream()
                .map(secret -> new BackupCipher(secret.bytes()))
                .toList();
    }

    String computeSecretHash() {
        return Hashing.sha256().hashBytes(secret).toString();
    }

    void encryptToFile(InputStream plaintext, Path file) throws IOException {
        try (OutputStream ciphertext = Files.newOutputStream(file);
                OutputStream output = createAead().newEncryptingStream(ciphertext, getAssociatedData(file))) {
            plaintext.transferTo(output);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot encrypt " + file, e);
        }
    }

    void decryptFile(Path file, Path plaintextFile) throws IOException {
        try (InputStream ciphertext = Files.newInputStream(file);
                InputStream input = createAead().newDecryptingStream(ciphertext, getAssociatedData(file))) {
            Files.copy(input, plaintextFile);
        } catch (GeneralSecurityException | IOException e) {
            throw describeFailure(file, e);
        }
    }

    /** Returns the content of one file of the snapshot in {@code file}, if it has that file. */
    Optional<byte[]> readSnapshotFile(Path file, String path) throws IOException {
        try (InputStream ciphertext = Files.newInputStream(file);
                InputStream input = createAead().newDecryptingStream(ciphertext, getAssociatedData(file))) {
            return SnapshotArchives.readFile(input, path);
        } catch (GeneralSecurityException | IOException e) {
            throw describeFailure(file, e);
        }
    }

    private static IOException describeFailure(Path file, Exception cause) {
        return new IOException(
                "Cannot decrypt %s: %s"
                        .formatted(file, Throwables.getRootCause(cause).getMessage()),
                cause);
    }

    private StreamingAead createAead() throws GeneralSecurityException {
        return new AesGcmHkdfStreaming(secret, "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
    }

    private static byte[] getAssociatedData(Path file) {
        return file.getFileName().toString().getBytes(UTF_8);
    }
}

package io.gridshed.client.config;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/** A process's key, and the certificate chain for it. */
public record TlsIdentity(PrivateKey key, List<X509Certificate> chain) {
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    /** Makes what a TLS library needs of an identity. */
    @FunctionalInterface
    public interface Converter<T> {
        T convertIdentity(TlsIdentity identity) throws IOException;
    }

    /** Returns a value that follows the two files, once they match each other. */
    public static <T> ReloadedValue<T> followFiles(Path certificateFile, Path keyFile, Converter<T> converter) {
        return new ReloadedValue<>(
                List.of(certificateFile, keyFile),
                () -> converter.convertIdentity(readIdentity(certificateFile, keyFile)));
    }

    private static TlsIdentity readIdentity(Path certificateFile, Path keyFile) throws GeneralSecurityException {
        var identity = new TlsIdentity(
                KeyFiles.readPrivateKey(keyFile, KeyFiles.TLS_KEY_ALGORITHM),
                KeyFiles.readCertificates(certificateFile));
        Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
        signature.initSign(identity.key);
        byte[] proof = signature.sign();
        signature.initVerify(identity.chain.getFirst().getPublicKey());
        if (!signature.verify(proof)) {
            throw new KeyException("the key is not that of the certificate");
        }
        return identity;
    }
}

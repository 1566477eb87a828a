package io.gridshed.registry.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.proto.results.SignedDocument;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.util.HexFormat;

/**
 * The exact text of a manifest and its signature. The text is never serialized again, so its hash cannot change.
 *
 * @param document JSON, which is hashed and signed as UTF-8
 * @param signature the Ed25519 signature, in hexadecimal
 */
public record SignedManifest(String document, String signature) {
    private static final String ALGORITHM = "Ed25519";

    public static SignedManifest signDocument(String document, PrivateKey signingKey) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(signingKey);
            signer.update(document.getBytes(UTF_8));
            return new SignedManifest(document, HexFormat.of().formatHex(signer.sign()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot sign with a key of algorithm=" + signingKey.getAlgorithm(), e);
        }
    }

    public static SignedManifest fromProto(SignedDocument proto) {
        return new SignedManifest(proto.getDocument(), proto.getSignature());
    }

    public SignedDocument toProto() {
        return SignedDocument.newBuilder()
                .setDocument(document)
                .setSignature(signature)
                .build();
    }

    /** Returns the SHA-256 of the document, in hexadecimal. */
    public String computeHash() {
        return Hashing.sha256().hashString(document, UTF_8).toString();
    }

    public boolean verifySignature(PublicKey publicKey) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(publicKey);
            verifier.update(document.getBytes(UTF_8));
            return verifier.verify(HexFormat.of().parseHex(signature));
        } catch (SignatureException | IllegalArgumentException malformedSignature) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot verify with a key of algorithm=" + publicKey.getAlgorithm(), e);
        }
    }
}

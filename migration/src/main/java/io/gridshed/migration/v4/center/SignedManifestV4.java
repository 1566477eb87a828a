package io.gridshed.migration.v4.center;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.migration.v4.proto.ResultsLogV4.SignedDocument;

/**
 * The exact text of a manifest and its signature. The text is never serialized again, so its hash cannot change.
 *
 * @param document JSON, which is hashed and signed as UTF-8
 * @param signature the Ed25519 signature, in hexadecimal
 */
public record SignedManifestV4(String document, String signature) {

    public static SignedManifestV4 fromProto(SignedDocument proto) {
        return new SignedManifestV4(proto.getDocument(), proto.getSignature());
    }

    /** Returns the SHA-256 of the document, in hexadecimal. */
    public String computeHash() {
        return Hashing.sha256().hashString(document, UTF_8).toString();
    }
}

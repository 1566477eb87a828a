package io.gridshed.settlement.results;

import io.gridshed.registry.results.SignedManifest;

/**
 * A manifest in both its parsed and its signed form.
 *
 * @param hash the SHA-256 of the signed document, in hexadecimal
 */
public record PublishedManifest<M extends Manifest>(String hash, M manifest, SignedManifest signed) {}

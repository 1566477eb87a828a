package io.gridshed.gateway.digest;

import io.gridshed.gateway.proto.Digest;

/** A reliable, ordered stream to one subscriber. Neither method may block. */
public interface DigestOutput {
    /** Returns whether the stream has room for another digest. */
    boolean isReady();

    void sendDigest(Digest digest);
}

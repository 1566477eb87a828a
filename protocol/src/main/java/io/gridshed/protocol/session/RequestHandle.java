package io.gridshed.protocol.session;

/**
 * What a node keeps of a verified request in order to answer it later. Only {@code deviceIndex} is of use outside this
 * package.
 *
 * @param serverNonce identifies the session in which the request arrived
 */
public record RequestHandle(
        int deviceIndex,
        int serverNonce,
        boolean isConfirmable,
        int messageId,
        long token,
        int tokenLength,
        long partialIv) {}

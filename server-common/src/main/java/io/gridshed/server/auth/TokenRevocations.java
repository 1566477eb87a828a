package io.gridshed.server.auth;

/** What a site knows of revoked tokens. */
@FunctionalInterface
public interface TokenRevocations {
    /** Tests against this node's own state, without blocking. */
    boolean isTokenRevoked(String tokenId);

    /** Tests after a read barrier. A site whose log may lack revocations blocks to ask another, or throws. */
    default boolean isTokenRevokedAfterBarrier(String tokenId) {
        return isTokenRevoked(tokenId);
    }
}

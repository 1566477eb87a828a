package io.gridshed.cellstate;

import com.google.common.collect.ImmutableSortedSet;
import io.gridshed.proto.cell.SnapshotPart;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The revoked operator tokens. A revocation is permanent. The apply thread writes; any thread reads. */
final class RevokedTokenStore {
    private final Set<String> tokenIds = ConcurrentHashMap.newKeySet();

    boolean isRevoked(String tokenId) {
        return tokenIds.contains(tokenId);
    }

    void revokeToken(String tokenId) {
        tokenIds.add(tokenId);
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableSortedSet.copyOf(tokenIds).stream()
                .map(tokenId ->
                        SnapshotPart.newBuilder().setRevokedTokenId(tokenId).build());
    }
}

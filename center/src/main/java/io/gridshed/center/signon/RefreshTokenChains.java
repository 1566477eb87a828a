package io.gridshed.center.signon;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Remembers the successors of rotated refresh tokens until their client has used the newest. A provider ends the sign-in if a token
 * is used twice, so a client that has missed an answer must not reach it with the old one. Thread-safe.
 */
final class RefreshTokenChains {
    private final Cache<String, Chain> chainsByToken = CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofHours(12))
            .build();

    /** The tokens of one sign-in, oldest first. */
    final class Chain {
        private final List<String> tokens = new ArrayList<>();

        String getNewestToken() {
            return tokens.getLast();
        }

        void addToken(String token) {
            if (!tokens.contains(token)) {
                tokens.add(token);
                chainsByToken.put(tokens.getFirst(), this);
                chainsByToken.put(token, this);
            }
        }
    }

    /** Runs {@code call} while no other call has the chain of {@code token}. */
    <T> T callWithChain(String token, Function<Chain, T> call) {
        Chain chain = chainsByToken.asMap().computeIfAbsent(token, _ -> {
            var created = new Chain();
            created.tokens.add(token);
            return created;
        });
        synchronized (chain) {
            List<String> obsoleteTokens = chain.tokens.subList(0, Math.max(0, chain.tokens.indexOf(token)));
            chainsByToken.invalidateAll(obsoleteTokens);
            obsoleteTokens.clear();
            try {
                return call.apply(chain);
            } finally {
                // Anybody can send tokens, and these must not displace a real chain.
                if (chain.tokens.equals(List.of(token))) {
                    chainsByToken.invalidate(token);
                }
            }
        }
    }
}

package io.gridshed.server.node;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Blocking on futures. */
public final class Futures {
    private Futures() {}

    /** Returns the value of {@code future}, or throws its failure without the {@link CompletionException} around it. */
    public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }
}

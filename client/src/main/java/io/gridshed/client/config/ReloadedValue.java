package io.gridshed.client.config;

import com.google.common.base.Suppliers;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that follows the content of some small files, which it reads at most once a second. Files that cannot be loaded,
 * as while they are being replaced, leave the previous value in use. Thread-safe.
 */
public final class ReloadedValue<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadedValue.class);
    private static final Duration READ_INTERVAL = Duration.ofSeconds(1);

    /** Reads the value from the files. */
    @FunctionalInterface
    public interface Loader<T> {
        T loadValue() throws IOException, GeneralSecurityException;
    }

    private final List<Path> files;
    private final Loader<T> loader;
    private final Supplier<T> recentValue = Suppliers.memoizeWithExpiration(this::reloadValue, READ_INTERVAL);
    private List<String> loadedTexts;
    private String reportedFailure = "";
    private T value;

    /** @throws InvalidInputException if the files cannot be loaded now */
    public ReloadedValue(List<Path> files, Loader<T> loader) {
        this.files = List.copyOf(files);
        this.loader = loader;
        loadedTexts = readTexts();
        value = loadValue();
    }

    @Override
    public T get() {
        return recentValue.get();
    }

    /** The memoizing supplier makes one call at a time. */
    private T reloadValue() {
        try {
            List<String> texts = readTexts();
            if (!texts.equals(loadedTexts)) {
                value = loadValue();
                loadedTexts = texts;
                LOG.info("Reloaded files={}", files);
            }
            reportedFailure = "";
        } catch (InvalidInputException e) {
            if (!reportedFailure.equals(e.getMessage())) {
                reportedFailure = String.valueOf(e.getMessage());
                LOG.warn("The previous content of files={} stays in use: {}", files, reportedFailure);
            }
        }
        return value;
    }

    private List<String> readTexts() {
        return files.stream().map(KeyFiles::readText).toList();
    }

    private T loadValue() {
        try {
            return loader.loadValue();
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            throw e instanceof InvalidInputException invalid
                    ? invalid
                    : new InvalidInputException(files + ": cannot be loaded (" + e + ")", e);
        }
    }
}

package io.gridshed.connector.ocpp;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The models that may be limited to 0 A: those in the settings, and those whose expiry a process with its directory has seen work. Thread-safe. */
public final class ModelQualifications {
    private static final Logger LOG = LoggerFactory.getLogger(ModelQualifications.class);

    /** A charger names its own model, so one charger does not decide for the others. */
    private static final int REQUIRED_PASS_COUNT = 3;

    /** A probe interrupts its charger's curtailment, so few run at once. */
    private static final int MAX_RUNNING_COUNT = 5;

    /** A charger can fail only because its vehicle became full, so failures pause the probes of a model and do not end them. */
    private static final int MAX_FAILURE_COUNT = 10;

    private static final long FAILURE_RETENTION_MILLIS = 86_400_000;

    private static final class ProbeResults {
        final Set<String> runningDeviceIds = new HashSet<>();
        final Set<String> passedDeviceIds = new HashSet<>();
        final Map<String, Long> failureMillisByDeviceId = new HashMap<>();
    }

    private final Set<ChargerModel> qualifiedModels;
    private final Map<ChargerModel, ProbeResults> resultsByModel = new HashMap<>();

    /** Has one file for each model that has qualified. Null if qualifications end with the process. */
    private final @Nullable Path directory;

    /** The models whose file was just looked for in vain. Another process may write it later. */
    private final Cache<ChargerModel, Boolean> recentlyMissingModels =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

    ModelQualifications(List<ChargerModel> configuredModels, @Nullable Path directory) {
        qualifiedModels = new HashSet<>(configuredModels);
        this.directory = directory;
    }

    synchronized boolean isQualified(ChargerModel model, String deviceId) {
        loadQualification(model);
        ProbeResults results = resultsByModel.get(model);
        return results == null
                ? qualifiedModels.contains(model)
                : results.passedDeviceIds.contains(deviceId)
                        || (qualifiedModels.contains(model) && !results.failureMillisByDeviceId.containsKey(deviceId));
    }

    /** If this returns true, {@link #finishProbe} must follow. */
    synchronized boolean tryStartProbe(ChargerModel model, String deviceId, long nowMillis) {
        ProbeResults results = resultsByModel.computeIfAbsent(model, _ -> new ProbeResults());
        if (qualifiedModels.contains(model)) {
            return false;
        }
        results.failureMillisByDeviceId
                .values()
                .removeIf(failureMillis -> nowMillis - failureMillis > FAILURE_RETENTION_MILLIS);
        return results.runningDeviceIds.size() < MAX_RUNNING_COUNT
                && results.failureMillisByDeviceId.size() < MAX_FAILURE_COUNT
                && !results.failureMillisByDeviceId.containsKey(deviceId)
                && results.runningDeviceIds.add(deviceId);
    }

    /** @param outcome {@code RUNNING} for an abandoned probe */
    synchronized void finishProbe(ChargerModel model, String deviceId, ExpiryProbe.Outcome outcome, long nowMillis) {
        ProbeResults results = requireNonNull(resultsByModel.get(model));
        results.runningDeviceIds.remove(deviceId);
        if (outcome == ExpiryProbe.Outcome.FAILED) {
            results.failureMillisByDeviceId.put(deviceId, nowMillis);
            LOG.warn("The power of deviceId={} with model={} did not follow a profile and its expiry", deviceId, model);
        } else if (outcome == ExpiryProbe.Outcome.PASSED) {
            results.passedDeviceIds.add(deviceId);
            if (results.passedDeviceIds.size() >= REQUIRED_PASS_COUNT
                    && model.isComplete()
                    && qualifiedModels.add(model)) {
                LOG.info(
                        "Profiles expire on model={}. Add it to qualified_models, so that it gets 0 A at once on other machines",
                        model);
                storeQualification(model);
            }
        }
    }

    private void loadQualification(ChargerModel model) {
        if (directory != null
                && !qualifiedModels.contains(model)
                && recentlyMissingModels.asMap().putIfAbsent(model, true) == null
                && Files.exists(locateFile(directory, model))) {
            qualifiedModels.add(model);
        }
    }

    private void storeQualification(ChargerModel model) {
        if (directory != null) {
            try {
                Files.writeString(
                        locateFile(Files.createDirectories(directory), model), Mappers.JSON.writeValueAsString(model));
            } catch (IOException e) {
                LOG.warn("Cannot store model={} in directory={}, so a restart repeats its probes", model, directory, e);
            }
        }
    }

    /** A charger names its own model, so the file's name is a hash. Its content is only for operators. */
    private static Path locateFile(Path directory, ChargerModel model) {
        return directory.resolve("qualified-model-"
                + Hashing.sha256().hashString(Mappers.JSON.valueToTree(model).toString(), StandardCharsets.UTF_8)
                + ".json");
    }
}

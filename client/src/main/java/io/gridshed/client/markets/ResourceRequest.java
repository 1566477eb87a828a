package io.gridshed.client.markets;

import io.gridshed.files.format.Checks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a resource and its members from the resource's {@code from} on. An added home leaves its other resource. A dry run only checks the homes. */
public record ResourceRequest(
        MarketResource resource,
        @Nullable List<String> addHomeIds,
        @Nullable List<String> removeHomeIds,
        @Nullable Boolean dryRun) {
    /** Bounds the time for which a request occupies the center's log. */
    public static final int MAX_HOME_COUNT = 1000;

    public ResourceRequest {
        Checks.checkInput(resource != null, "resource is required");
        addHomeIds = Checks.normalizeNames("add_home_ids", addHomeIds);
        removeHomeIds = Checks.normalizeNames("remove_home_ids", removeHomeIds);
        Checks.checkRange(
                "The number of add_home_ids and remove_home_ids",
                addHomeIds.size() + removeHomeIds.size(),
                0,
                MAX_HOME_COUNT);
    }
}

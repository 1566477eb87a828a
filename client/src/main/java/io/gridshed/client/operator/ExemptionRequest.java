package io.gridshed.client.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.files.format.Checks;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to keep devices from being curtailed, at the center or at one region.
 *
 * @param kind {@link ExemptionKind#EXEMPTION} if absent
 * @param homeIds homes whose devices are all covered
 * @param until no end if absent
 * @param eventId restricts an opt-out to one event
 */
public record ExemptionRequest(
        @Nullable ExemptionKind kind,
        @Nullable List<String> deviceIds,
        @Nullable List<String> homeIds,
        @Nullable String reason,
        @Nullable Instant until,
        @Nullable String eventId) {
    private static final int ENTRY_BYTES_PER_ID = 2;

    /** Quotes, a comma, a line break and indentation. */
    private static final int JSON_BYTES_PER_ID = 12;

    /** Both lists together fit in one log entry, as one list of the longest identifiers does. */
    private static final int MAX_ID_LIST_BYTES = Checks.MAX_ID_COUNT * (Checks.MAX_ID_BYTES + ENTRY_BYTES_PER_ID);

    public ExemptionRequest {
        kind = requireNonNullElse(kind, ExemptionKind.EXEMPTION);
        deviceIds = Checks.normalizeIds("device_ids", deviceIds);
        homeIds = Checks.normalizeNames("home_ids", homeIds);
        Checks.checkRange(
                "The number of device_ids and home_ids", deviceIds.size() + homeIds.size(), 1, 2 * Checks.MAX_ID_COUNT);
        int idBytes = sumIdBytes(deviceIds, homeIds, ENTRY_BYTES_PER_ID);
        Checks.checkInput(
                idBytes <= MAX_ID_LIST_BYTES,
                "device_ids and home_ids take " + idBytes + " bytes, and the limit is " + MAX_ID_LIST_BYTES
                        + "; split them");
        Checks.checkText("reason", reason);
        Checks.checkTime("until", until);
        Checks.checkName("event_id", eventId);
        Checks.checkInput(eventId == null || kind == ExemptionKind.OPT_OUT, "event_id requires kind=opt_out");
    }

    /** Returns a standing exemption of at most {@link Checks#MAX_ID_COUNT} devices. */
    public static ExemptionRequest ofDevices(ExemptionKind kind, List<String> deviceIds, String reason) {
        return new ExemptionRequest(kind, deviceIds, null, reason, null, null);
    }

    public int estimateJsonBytes() {
        return sumIdBytes(deviceIds(), homeIds(), JSON_BYTES_PER_ID);
    }

    private static int sumIdBytes(List<String> deviceIds, List<String> homeIds, int overheadBytes) {
        return Stream.concat(deviceIds.stream(), homeIds.stream())
                .mapToInt(id -> id.getBytes(UTF_8).length + overheadBytes)
                .sum();
    }

    @Override
    public ExemptionKind kind() {
        return requireNonNull(kind);
    }

    @Override
    public List<String> deviceIds() {
        return requireNonNull(deviceIds);
    }

    @Override
    public List<String> homeIds() {
        return requireNonNull(homeIds);
    }
}

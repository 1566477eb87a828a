package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.OpenAdrJson;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads programs and events with all their targets. A server returns only the targets that a query names, and a hidden
 * {@code feeder:X} would widen an event's scope, so the queries name every granted target. Not thread-safe.
 */
final class TargetedReader {
    /** Keeps a request line of ASCII targets below the common limit of 8 KiB. */
    private static final int MAX_TARGETS_PER_QUERY = 20;

    private final VtnClient client;
    private final List<String> ownTargets;

    /** The configured targets and the last known grants. */
    private final Set<String> targets = new TreeSet<>();

    private Grants grants = Grants.NONE;

    /** Why the grants of this poll cannot be relied on. */
    private @Nullable IOException grantFailure;

    private boolean areGrantsConfirmed;

    TargetedReader(VtnClient client, List<String> ownTargets) {
        this.client = client;
        this.ownTargets = ownTargets;
    }

    /** Reads the grants for the queries that follow. A failure holds up only the changes of events with targets. */
    void startPoll() {
        areGrantsConfirmed = false;
        grantFailure = null;
        try {
            grants = Grants.fetchGrants(client, grants);
        } catch (IOException e) {
            grantFailure = e;
        }
        targets.clear();
        targets.addAll(ownTargets);
        targets.addAll(grants.targets());
    }

    Optional<IOException> findGrantFailure() {
        return Optional.ofNullable(grantFailure);
    }

    /** Lists objects with and without targets. One that changes between two queries is left to the next poll. */
    Map<String, JsonNode> listObjects(String path, Multimap<String, String> filters) throws IOException {
        Map<String, JsonNode> objects = mergeQueries(path, filters);
        if (targets.size() > MAX_TARGETS_PER_QUERY
                && objects.values().stream()
                        .anyMatch(object -> !getTargets(object).isEmpty())) {
            objects.entrySet().retainAll(mergeQueries(path, filters).entrySet());
        }
        return objects;
    }

    /** Returns nothing only if the server answers 404. This request names no target, so the stored ones stand in. */
    Optional<JsonNode> fetchEvent(OpenAdrObject stored) throws IOException {
        List<String> storedTargets = getTargets(Documents.readStoredDocument(stored));
        return client.fetchEvent(stored.getOrigin().getRemoteId())
                .map(event -> storedTargets.containsAll(getTargets(event)) ? setTargets(event, storedTargets) : event);
    }

    /** Returns whether one request finds {@code stored} in the list, and not as a cancel. False if the request fails. */
    static boolean isOnFirstPage(VtnClient client, OpenAdrObject stored) {
        Multimap<String, String> query = LinkedHashMultimap.create();
        query.put("programID", stored.getParentId());
        query.put("active", "true");
        query.putAll(
                "targets", Iterables.limit(getTargets(Documents.readStoredDocument(stored)), MAX_TARGETS_PER_QUERY));
        try {
            return client.fetchFirstPage("/events", query)
                    .valueStream()
                    .anyMatch(event ->
                            event.path("id").asText().equals(stored.getOrigin().getRemoteId())
                                    && !Documents.isCancellation(event));
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Refuses an event of which the server may have hidden a target.
     *
     * @throws IOException unless the grants are the same after the queries as before them
     */
    void checkTargetsComplete(Event event) throws IOException {
        if (event.targets() == null || event.targets().isEmpty()) {
            return;
        }
        if (grantFailure == null && !areGrantsConfirmed) {
            if (grants.isForbidden()) {
                client.renewAccessToken();
            }
            try {
                areGrantsConfirmed = Grants.fetchGrants(client, grants).equals(grants);
                if (!areGrantsConfirmed) {
                    grantFailure = new IOException("The granted targets changed during the poll");
                }
            } catch (IOException e) {
                grantFailure = e;
            }
        }
        if (grantFailure != null) {
            throw grantFailure;
        }
        checkInput(
                !grants.isForbidden(),
                "The event may have hidden targets, because GET /vens or GET /resources returned status=403;"
                        + " obtain read access to both");
    }

    /**
     * Returns the narrowing targets of {@code stored} that the server may have hidden in {@code document}, because they
     * are not granted now, and without which the scope would be wider.
     *
     * @param isSameRevision false only if the server has changed the event since it was stored
     */
    List<String> findHiddenTargets(JsonNode document, OpenAdrObject stored, boolean isSameRevision) {
        List<String> visibleTargets = getTargets(document);
        if (visibleTargets.isEmpty() || (!isSameRevision && grants.listedPaths().isEmpty())) {
            return List.of();
        }
        return getTargets(Documents.readStoredDocument(stored)).stream()
                .filter(target -> !targets.contains(target) && Targets.isWiderWithout(target, visibleTargets))
                .toList();
    }

    /** Returns {@code document} with {@code hiddenTargets}, in the order of {@code stored} if it has the same ones. */
    static JsonNode restoreTargets(JsonNode document, OpenAdrObject stored, List<String> hiddenTargets) {
        Set<String> union = new LinkedHashSet<>(getTargets(document));
        union.addAll(hiddenTargets);
        List<String> storedTargets = getTargets(Documents.readStoredDocument(stored));
        return setTargets(document, union.equals(Set.copyOf(storedTargets)) ? storedTargets : union);
    }

    private Map<String, JsonNode> mergeQueries(String path, Multimap<String, String> filters) throws IOException {
        Map<String, JsonNode> objects = client.listObjects(path, filters);
        for (List<String> batch : Iterables.partition(targets, MAX_TARGETS_PER_QUERY)) {
            Multimap<String, String> query = LinkedHashMultimap.create(filters);
            query.putAll("targets", batch);
            client.listObjects(path, query)
                    .forEach((id, object) -> objects.merge(id, object, TargetedReader::mergeTargets));
        }
        return objects;
    }

    private static JsonNode mergeTargets(JsonNode earlier, JsonNode later) {
        if (!earlier.path("modificationDateTime").equals(later.path("modificationDateTime"))) {
            return later;
        }
        Set<String> union = new LinkedHashSet<>(getTargets(earlier));
        union.addAll(getTargets(later));
        return setTargets(later, union);
    }

    static List<String> getTargets(JsonNode object) {
        return object.path("targets")
                .valueStream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
    }

    private static JsonNode setTargets(JsonNode object, Collection<String> targets) {
        return !targets.isEmpty() && object instanceof ObjectNode fields
                ? fields.set("targets", OpenAdrJson.MAPPER.valueToTree(targets))
                : object;
    }
}

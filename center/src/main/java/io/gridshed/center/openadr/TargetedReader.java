package io.gridshed.center.openadr;

import static io.gridshed.client.operator.Checks.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.gridshed.center.openadr.Messages.Event;
import io.gridshed.core.center.proto.OpenAdrObject;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads the programs and events of one poll with all their targets. A server returns only the targets that a query
 * names, and a hidden {@code feeder:X} would widen an event's scope, so the queries name every granted target.
 *
 * @param targets the configured targets, and those of the client's VEN and resource objects
 * @param areGrantsKnown false if the server forbids reading those objects
 */
record TargetedReader(VtnClient client, Set<String> targets, boolean areGrantsKnown) {
    /** Keeps a request line of ASCII targets below the common limit of 8 KiB. */
    private static final int MAX_TARGETS_PER_QUERY = 20;

    private static final Set<Integer> UNSUPPORTED_STATUS_CODES = Set.of(404, 405, 501);

    static TargetedReader createReader(VtnClient client, List<String> ownTargets) throws IOException {
        Set<String> targets = new TreeSet<>(ownTargets);
        boolean areGrantsKnown = true;
        for (String path : List.of("/vens", "/resources")) {
            try {
                client.listObjects(path, ImmutableMultimap.of())
                        .values()
                        .forEach(object -> targets.addAll(getTargets(object)));
            } catch (VtnClient.StatusException e) {
                if (e.statusCode == 403) {
                    areGrantsKnown = false;
                } else if (!UNSUPPORTED_STATUS_CODES.contains(e.statusCode)) {
                    throw e;
                }
            }
        }
        return new TargetedReader(client, targets, areGrantsKnown);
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

    /** Refuses an event of which the server may have hidden a target. */
    void checkTargetsComplete(Event event) {
        checkInput(
                areGrantsKnown || event.targets() == null || event.targets().isEmpty(),
                "The event may have hidden targets, because GET /vens or GET /resources returned status=403;"
                        + " obtain read access to both");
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
        Set<String> union = new LinkedHashSet<>(getTargets(earlier));
        union.addAll(getTargets(later));
        return setTargets(later, union);
    }

    private static List<String> getTargets(JsonNode object) {
        return object.path("targets")
                .valueStream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
    }

    private static JsonNode setTargets(JsonNode object, Collection<String> targets) {
        return !targets.isEmpty() && object instanceof ObjectNode fields
                ? fields.set("targets", Documents.MAPPER.valueToTree(targets))
                : object;
    }
}

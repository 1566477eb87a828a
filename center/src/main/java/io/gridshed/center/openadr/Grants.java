package io.gridshed.center.openadr;

import com.google.common.collect.ImmutableMultimap;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The targets of the client's VEN and resource objects at one time.
 *
 * @param listedPaths the paths that the server has answered with a list
 * @param isForbidden whether the server forbids reading one of the lists
 */
record Grants(Set<String> targets, Set<String> listedPaths, boolean isForbidden) {
    static final Grants NONE = new Grants(Set.of(), Set.of(), false);

    private static final Set<Integer> UNSUPPORTED_STATUS_CODES = Set.of(404, 405, 501);

    /** @param previous a path that was listed then exists, so its status 404 is a failure and not an empty list */
    static Grants fetchGrants(VtnClient client, Grants previous) throws IOException {
        Set<String> targets = new TreeSet<>();
        Set<String> listedPaths = new HashSet<>(previous.listedPaths());
        boolean isForbidden = false;
        for (String path : VtnClient.GRANT_PATHS) {
            try {
                client.scanObjects(
                        path, ImmutableMultimap.of(), object -> targets.addAll(TargetedReader.getTargets(object)));
                listedPaths.add(path);
            } catch (VtnClient.StatusException e) {
                if (e.statusCode == 403) {
                    isForbidden = true;
                } else if (!UNSUPPORTED_STATUS_CODES.contains(e.statusCode) || listedPaths.contains(path)) {
                    throw e;
                }
            }
        }
        return new Grants(targets, listedPaths, isForbidden);
    }
}

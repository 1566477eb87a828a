package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.Refusal;
import java.util.Collection;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Creates the decisions that operations return. {@link CenterStateV4} adds the request's identity. */
final class DecisionsV4 {
    private static final int MAX_LISTED_ID_COUNT = 5;

    private DecisionsV4() {}

    static Decision refuseRequest(Refusal.Reason reason, String detail) {
        return Decision.newBuilder()
                .setRefusal(Refusal.newBuilder().setReason(reason).setDetail(detail))
                .build();
    }

    static Decision refuseAsConflict(String detail) {
        return refuseRequest(Refusal.Reason.REASON_CONFLICT, detail);
    }

    static Decision refuseAsUnknown(String field, Collection<String> ids) {
        return refuseRequest(Refusal.Reason.REASON_NOT_FOUND, "Unknown " + field + ": " + listIds(ids));
    }

    static Decision acceptForRegions(Collection<String> regions) {
        return Decision.newBuilder()
                .addAllRegistryRegions(new TreeSet<>(regions))
                .build();
    }

    static String listIds(Collection<String> ids) {
        String head = ids.stream().limit(MAX_LISTED_ID_COUNT).collect(Collectors.joining(", "));
        return ids.size() > MAX_LISTED_ID_COUNT ? head + " and " + (ids.size() - MAX_LISTED_ID_COUNT) + " more" : head;
    }
}

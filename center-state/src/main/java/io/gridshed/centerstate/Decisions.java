package io.gridshed.centerstate;

import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.Refusal;
import java.util.Collection;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Creates the decisions that operations return. {@link CenterState} adds the request's identity. */
public final class Decisions {
    private static final int MAX_LISTED_ID_COUNT = 5;

    private Decisions() {}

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

    public static String listIds(Collection<String> ids) {
        String head = ids.stream().limit(MAX_LISTED_ID_COUNT).collect(Collectors.joining(", "));
        return ids.size() > MAX_LISTED_ID_COUNT ? head + " and " + (ids.size() - MAX_LISTED_ID_COUNT) + " more" : head;
    }
}

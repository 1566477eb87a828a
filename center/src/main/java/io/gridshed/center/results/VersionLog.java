package io.gridshed.center.results;

import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.ArchiveScope;
import java.util.List;
import java.util.Optional;

/** What the result subsystem needs of the center's replicated log. Calls block, and fail without a quorum. */
public interface VersionLog {
    /** The audit action of a change of method. Its arguments are the event and the request. */
    String METHOD_CHANGE_ACTION = "change_result_method";

    /** @param sequence that of the change's audit entry, which also grows across a restore */
    record MethodChange(String method, long sequence) {}

    /** Commits a version, which may be rejected. */
    ResultEntryOutcome appendEntry(EventVersionEntry entry);

    /** Returns once this node has applied everything that was committed before the call. */
    void awaitBarrier();

    /** See {@link io.gridshed.replication.ReplicatedLog#awaitArchived}. */
    default void awaitArchived(ArchiveScope scope) {}

    boolean isLeader();

    /** Returns the lowest number that a new version of an accepted event may have. A restore by an earlier release has raised it. */
    int getMinVersion(String eventId);

    /** Returns the event's newest accepted change of method in the audit log. */
    Optional<MethodChange> findNewestMethodChange(String eventId);

    /** Returns the regions of an accepted event. */
    Optional<List<String>> findRegions(String eventId);
}

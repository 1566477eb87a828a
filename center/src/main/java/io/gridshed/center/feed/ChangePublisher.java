package io.gridshed.center.feed;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.FeedTable;
import io.gridshed.client.feed.FeedChange;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.feed.ChangeRecord;
import io.gridshed.proto.feed.EventNotice;
import io.gridshed.proto.feed.FeedEntry;
import io.gridshed.proto.feed.FeedProgress;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.EventManifest;
import java.util.List;

/**
 * Logs the changes that the feed lacks. It compares states, so the path of a request does no work for the feed, and a new leader
 * misses nothing.
 */
record ChangePublisher(CenterReplica replica, ResultVersionChains resultChains) {
    private static final int BATCH_SIZE = 50;

    void publishEventChanges() {
        if (!replica.isLeader()) {
            return;
        }
        FeedTable feed = replica.readState(CenterState::getFeed);
        for (EventNotice notice : feed.listOpenNotices()) {
            replica.readState(state -> state.getEvents().findEvent(notice.getEventId()))
                    .ifPresent(event -> publishEvent(notice, event));
        }
        List<EventRecord> newEvents;
        do {
            long lastNumber = feed.getProgress().getEventNumber();
            newEvents = replica.readState(state -> listEventsAfter(state.getEvents(), lastNumber));
            EventNotice empty = EventNotice.newBuilder()
                    .setFirstSequence(
                            replica.isAtLeastVersion7() ? feed.getEndPosition().getSequence() : 0)
                    .build();
            newEvents.forEach(event -> publishEvent(empty, event));
        } while (newEvents.size() == BATCH_SIZE);
    }

    /** Nobody may learn of a result or an approval before it is archived, so this can block. */
    void publishResultsAndPayments() {
        if (!replica.isLeader()) {
            return;
        }
        FeedProgress progress = replica.readState(CenterState::getFeed).getProgress();
        resultChains.streamVersionsAfter(progress.getResultSequence()).forEachOrdered(version -> {
            EventManifest manifest = ResultEncoding.parseManifest(
                            SignedManifest.fromProto(version.getValue().getManifest()), EventManifest.class)
                    .manifest();
            appendWhenArchived(FeedEntry.newBuilder()
                    .setResultSequence(version.getKey())
                    .addChanges(createChange(FeedChange.Type.RESULT_PUBLISHED)
                            .setEventId(manifest.eventId())
                            .setResultVersion(manifest.version())));
        });
        List<RunRecord> approvedRuns = replica.readState(CenterState::getLedger)
                .streamRuns(Long.MAX_VALUE)
                .takeWhile(run -> run.getRunNumber() > progress.getPaymentRunNumber())
                .filter(run -> run.getState() == RunState.RUN_STATE_APPROVED)
                .toList();
        for (RunRecord run : approvedRuns.reversed()) {
            appendWhenArchived(FeedEntry.newBuilder()
                    .setPaymentRunNumber(run.getRunNumber())
                    .addChanges(
                            createChange(FeedChange.Type.PAYMENTS_APPROVED).setPaymentRunNumber(run.getRunNumber())));
        }
    }

    private void publishEvent(EventNotice announced, EventRecord event) {
        EventChanges.compareEvent(
                        announced,
                        event,
                        replica.readState(CenterState::getDirectory).getDeviceCount(),
                        replica.getEarliestEpochMillis())
                .ifPresent(entry -> replica.appendEntry(CenterEntry.newBuilder().setFeedEntry(entry)));
    }

    private void appendWhenArchived(FeedEntry.Builder entry) {
        replica.awaitArchived(ArchiveScope.GATED_ENTRIES);
        replica.appendEntry(CenterEntry.newBuilder().setFeedEntry(entry));
    }

    private static List<EventRecord> listEventsAfter(EventTable events, long lastNumber) {
        long newestNumber = events.listNewestEvents(Long.MAX_VALUE, 1).stream()
                .mapToLong(EventRecord::getEventNumber)
                .sum();
        int count = Math.clamp(newestNumber - lastNumber, 0, BATCH_SIZE);
        return events.listNewestEvents(lastNumber + count + 1, count).reversed();
    }

    private static ChangeRecord.Builder createChange(FeedChange.Type type) {
        return ChangeRecord.newBuilder().setType(type.name());
    }
}

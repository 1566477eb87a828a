package io.gridshed.center.feed;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.feed.FeedChange;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.FeedTable;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.feed.proto.Audience;
import io.gridshed.core.feed.proto.ChangeRecord;
import io.gridshed.core.feed.proto.EventNotice;
import io.gridshed.core.feed.proto.FeedEntry;
import io.gridshed.core.feed.proto.FeedProgress;
import io.gridshed.core.payments.proto.RunRecord;
import io.gridshed.core.payments.proto.RunState;
import io.gridshed.core.results.EventManifest;
import io.gridshed.core.results.ResultVersionChains;
import io.gridshed.core.results.SignedManifest;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.server.results.ResultEncoding;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * Logs the changes that the feed lacks. It compares states, so the path of a request does no work for the feed, and a new leader
 * misses nothing.
 */
record ChangePublisher(CenterReplica replica, ResultVersionChains resultChains) {
    private static final int BATCH_SIZE = 50;

    /** An event that had ended this long before the feed first saw it, as after an upgrade, is not announced. */
    private static final long MAX_DELAY_MILLIS = Duration.ofDays(1).toMillis();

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
            newEvents.forEach(event -> publishEvent(EventNotice.getDefaultInstance(), event));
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

    /** Returns the entry that brings {@code announced} up to date. It has no change if nothing is to be announced. */
    static FeedEntry compareEvent(EventNotice announced, EventRecord event, long nowMillis) {
        Audience.Builder audience = Audience.newBuilder().setScope(event.getScope());
        boolean isCancelled = (event.getIsCancelled() && event.getCancelMillis() < event.getEndMillis())
                || EventTable.isCancelledInEveryRegion(event);
        new TreeMap<>(event.getSharesMap()).forEach((region, share) -> {
            if (!share.getIsOutOfScope() && (isCancelled || !share.getIsCancelledLocally())) {
                audience.addRegions(region);
            }
        });
        boolean isFirst = announced.getRevision() == 0;
        EventNotice notice = EventNotice.newBuilder()
                .setEventNumber(event.getEventNumber())
                .setEventId(event.getEventId())
                .setRevision(announced.getRevision() + 1)
                .setStartMillis(event.getStartMillis())
                .setEndMillis(event.getEndMillis())
                .setAudience(isCancelled && !isFirst ? announced.getAudience() : audience.build())
                .setHasStarted(event.getStartMillis() <= (event.getIsCancelled() ? event.getCancelMillis() : nowMillis))
                .setIsClosed(isCancelled || EventTable.hasEnded(event, nowMillis))
                .build();
        FeedEntry.Builder entry = FeedEntry.newBuilder().setNotice(notice);
        if (isFirst && event.getEndMillis() < nowMillis - MAX_DELAY_MILLIS) {
            return entry.build();
        }
        if (!containsAudience(notice.getAudience(), announced.getAudience())) {
            entry.addChanges(createEventChange(FeedChange.Type.EVENT_CANCELLED, announced)
                    .setExcludedAudience(notice.getAudience()));
        }
        boolean hasNewHomes = !containsAudience(announced.getAudience(), notice.getAudience());
        if (hasNewHomes) {
            entry.addChanges(createEventChange(FeedChange.Type.EVENT_SCHEDULED, notice)
                    .setExcludedAudience(announced.getAudience()));
        }
        if (!isFirst
                && (notice.getStartMillis() != announced.getStartMillis()
                        || notice.getEndMillis() != announced.getEndMillis())) {
            entry.addChanges(createEventChange(FeedChange.Type.EVENT_RESCHEDULED, notice));
        }
        if (notice.getHasStarted() && (hasNewHomes || !announced.getHasStarted())) {
            entry.addChanges(createEventChange(FeedChange.Type.EVENT_STARTED, notice)
                    .setExcludedAudience(
                            announced.getHasStarted() ? announced.getAudience() : Audience.getDefaultInstance()));
        }
        if (notice.getIsClosed()) {
            entry.addChanges(createEventChange(
                    isCancelled ? FeedChange.Type.EVENT_CANCELLED : FeedChange.Type.EVENT_ENDED, notice));
        }
        return entry.build();
    }

    private void publishEvent(EventNotice announced, EventRecord event) {
        FeedEntry entry = compareEvent(announced, event, replica.getEarliestEpochMillis());
        if (entry.getChangesCount() > 0 || announced.getRevision() == 0) {
            replica.appendEntry(CenterEntry.newBuilder().setFeedEntry(entry));
        }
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

    /** Returns true only if that is certain without a look at the devices. */
    private static boolean containsAudience(Audience outer, Audience inner) {
        return inner.getRegionsCount() == 0
                || (outer.getScope().equals(inner.getScope())
                        && outer.getRegionsList().containsAll(inner.getRegionsList()));
    }

    private static ChangeRecord.Builder createEventChange(FeedChange.Type type, EventNotice notice) {
        return createChange(type)
                .setEventId(notice.getEventId())
                .setStartMillis(notice.getStartMillis())
                .setEndMillis(notice.getEndMillis())
                .setAudience(notice.getAudience());
    }

    private static ChangeRecord.Builder createChange(FeedChange.Type type) {
        return ChangeRecord.newBuilder().setType(type.name());
    }
}

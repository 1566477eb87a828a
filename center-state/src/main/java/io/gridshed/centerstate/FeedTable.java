package io.gridshed.centerstate;

import io.gridshed.proto.center.Decision;
import io.gridshed.proto.feed.ChangeRecord;
import io.gridshed.proto.feed.EventNotice;
import io.gridshed.proto.feed.FeedEntry;
import io.gridshed.proto.feed.FeedPosition;
import io.gridshed.proto.feed.FeedProgress;
import io.gridshed.proto.feed.WebhookRecord;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The change feed and its webhooks. Any thread may read. */
public final class FeedTable {
    private static final int MAX_WEBHOOK_COUNT = 20;

    private final RecordTable<ChangeRecord> changes;
    private final RecordTable<EventNotice> openNotices;
    private final RecordTable<FeedProgress> progress;
    private final RecordTable<WebhookRecord> webhooks;

    FeedTable(RecordStore store) {
        changes = new RecordTable<>(store, TableId.FEED_CHANGES, ChangeRecord.parser());
        openNotices = new RecordTable<>(store, TableId.OPEN_NOTICES, EventNotice.parser());
        progress = new RecordTable<>(store, TableId.FEED_PROGRESS, FeedProgress.parser());
        webhooks = new RecordTable<>(store, TableId.WEBHOOKS, WebhookRecord.parser());
    }

    public Stream<ChangeRecord> streamChanges(long firstSequence) {
        return changes.streamAscending(RecordKey.fromNumbers(firstSequence), RecordKey.MAX);
    }

    public FeedPosition getEndPosition() {
        return FeedPosition.newBuilder()
                .setSequence(
                        changes.findLastRecord().map(ChangeRecord::getSequence).orElse(0L) + 1)
                .build();
    }

    public List<EventNotice> listOpenNotices() {
        return openNotices.streamAscending(RecordKey.MIN, RecordKey.MAX).toList();
    }

    public FeedProgress getProgress() {
        return progress.findRecord(RecordKey.MIN).orElse(FeedProgress.getDefaultInstance());
    }

    public List<WebhookRecord> listWebhooks() {
        return webhooks.streamAscending(RecordKey.MIN, RecordKey.MAX).toList();
    }

    public Optional<WebhookRecord> findWebhook(String name) {
        return webhooks.findRecord(RecordKey.fromText(name));
    }

    void applyEntry(FeedEntry entry, long nowMillis) {
        FeedProgress previous = getProgress();
        boolean isNew = switch (entry.getSubjectCase()) {
            case NOTICE -> putNotice(entry.getNotice(), previous.getEventNumber());
            case RESULT_SEQUENCE -> entry.getResultSequence() > previous.getResultSequence();
            case PAYMENT_RUN_NUMBER -> entry.getPaymentRunNumber() > previous.getPaymentRunNumber();
            case DELIVERY -> {
                recordDelivery(entry.getDelivery());
                yield false;
            }
            case SUBJECT_NOT_SET -> throw new IllegalStateException("The feed entry has no known subject");
        };
        if (!isNew) {
            return;
        }
        progress.putRecord(
                RecordKey.MIN,
                FeedProgress.newBuilder()
                        .setEventNumber(Math.max(
                                previous.getEventNumber(), entry.getNotice().getEventNumber()))
                        .setResultSequence(Math.max(previous.getResultSequence(), entry.getResultSequence()))
                        .setPaymentRunNumber(Math.max(previous.getPaymentRunNumber(), entry.getPaymentRunNumber()))
                        .build());
        for (ChangeRecord change : entry.getChangesList()) {
            long sequence = Math.max(nowMillis, getEndPosition().getSequence());
            changes.putRecord(
                    RecordKey.fromNumbers(sequence),
                    change.toBuilder()
                            .setSequence(sequence)
                            .setTimeMillis(nowMillis)
                            .build());
        }
    }

    Decision putWebhook(WebhookRecord request) {
        RecordKey key = RecordKey.fromText(request.getName());
        Optional<WebhookRecord> existing = webhooks.findRecord(key);
        if (request.getUrl().isEmpty()) {
            webhooks.deleteRecord(key);
            return existing.isPresent()
                    ? Decision.getDefaultInstance()
                    : Decisions.refuseAsUnknown("webhook", List.of(request.getName()));
        }
        if (existing.isEmpty() && listWebhooks().size() >= MAX_WEBHOOK_COUNT) {
            return Decisions.refuseAsConflict(
                    "There are already webhook_count=" + MAX_WEBHOOK_COUNT + " webhooks, which is the limit");
        }
        webhooks.putRecord(
                key,
                existing.map(webhook -> webhook.toBuilder().setUrl(request.getUrl()))
                        .orElse(request.toBuilder().setPosition(getEndPosition()))
                        .build());
        return Decision.getDefaultInstance();
    }

    private boolean putNotice(EventNotice notice, long lastEventNumber) {
        RecordKey key = RecordKey.fromNumbers(notice.getEventNumber());
        boolean isSuccessor = openNotices
                .findRecord(key)
                .map(open -> notice.getRevision() == open.getRevision() + 1)
                .orElse(notice.getEventNumber() > lastEventNumber);
        if (isSuccessor && notice.getIsClosed()) {
            openNotices.deleteRecord(key);
        } else if (isSuccessor) {
            openNotices.putRecord(key, notice);
        }
        return isSuccessor;
    }

    /** A deposed leader's entry can move the position back, which only repeats deliveries. */
    private void recordDelivery(WebhookRecord delivery) {
        findWebhook(delivery.getName())
                .ifPresent(webhook -> webhooks.putRecord(
                        RecordKey.fromText(webhook.getName()),
                        webhook.toBuilder()
                                .setPosition(delivery.getPosition())
                                .setLastError(delivery.getLastError())
                                .build()));
    }
}

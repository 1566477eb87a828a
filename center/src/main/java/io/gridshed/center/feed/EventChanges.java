package io.gridshed.center.feed;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.feed.FeedChange;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import io.gridshed.proto.feed.Audience;
import io.gridshed.proto.feed.ChangeRecord;
import io.gridshed.proto.feed.EventNotice;
import io.gridshed.proto.feed.FeedEntry;
import io.gridshed.proto.feed.RegionNotice;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares what the feed has announced of one event with what each region has confirmed. A pending revision is not announced. */
final class EventChanges {
    /** An event that had ended this long before the feed first saw it, as after an upgrade, is not announced. */
    private static final long MAX_DELAY_MILLIS = Duration.ofDays(1).toMillis();

    /** These also reach a home that has left the scope since an earlier change. */
    private static final Set<FeedChange.Type> CLOSING_TYPES =
            Set.of(FeedChange.Type.EVENT_ENDED, FeedChange.Type.EVENT_CANCELLED);

    private final EventRecord event;
    private final long nowMillis;
    private final Map<String, RegionNotice> announced;
    private final Map<String, RegionNotice> present = new TreeMap<>();

    /** The keys have no regions, so that regions with the same change share one record. */
    private final Map<ChangeRecord, ChangeRecord.Builder> changes = new LinkedHashMap<>();

    private EventChanges(EventNotice notice, EventRecord event, long nowMillis) {
        this.event = event;
        this.nowMillis = nowMillis;
        announced = new TreeMap<>(notice.getRegionsMap());
        for (String region : notice.getAudience().getRegionsList()) {
            announced.put(
                    region,
                    RegionNotice.newBuilder()
                            .setStartMillis(notice.getStartMillis())
                            .setEndMillis(notice.getEndMillis())
                            .setScope(notice.getAudience().getScope())
                            .setHasStarted(notice.getHasStarted())
                            .build());
        }
        if (notice.hasAudience()) {
            // Format version 5 removed a region from the audience when it announced that region's local cancel.
            Maps.filterValues(event.getSharesMap(), Share::getIsCancelledLocally)
                    .keySet()
                    .forEach(region -> announced.putIfAbsent(
                            region,
                            RegionNotice.newBuilder()
                                    .setIsCancelled(true)
                                    .setIsClosed(true)
                                    .build()));
        }
        announced.entrySet().removeIf(entry -> wasEndAnnouncedEarly(entry.getKey(), entry.getValue()));
        event.getSharesMap()
                .forEach((region, share) -> computeNotice(announced.get(region), share)
                        .ifPresent(regionNotice -> present.put(region, regionNotice)));
    }

    /** Returns the entry that brings {@code announced} up to date, or nothing if it is. */
    static Optional<FeedEntry> compareEvent(EventNotice announced, EventRecord event, int deviceCount, long nowMillis) {
        var comparison = new EventChanges(announced, event, nowMillis);
        boolean isFirst = announced.getRevision() == 0;
        boolean isObsolete = isFirst && event.getEndMillis() < nowMillis - MAX_DELAY_MILLIS;
        boolean isClosed = isObsolete || comparison.isClosed();
        if (!isFirst && !isClosed && comparison.present.equals(comparison.announced)) {
            return Optional.empty();
        }
        FeedEntry.Builder entry = FeedEntry.newBuilder()
                .setNotice(EventNotice.newBuilder()
                        .setEventNumber(event.getEventNumber())
                        .setEventId(event.getEventId())
                        .setRevision(announced.getRevision() + 1)
                        .setFirstSequence(announced.getFirstSequence())
                        .putAllRegions(comparison.present)
                        .setIsClosed(isClosed));
        if (!isObsolete) {
            comparison.addChanges();
            for (ChangeRecord.Builder change : comparison.changes.values()) {
                if (CLOSING_TYPES.contains(FeedChange.Type.valueOf(change.getType()))) {
                    change.setFirstAudienceSequence(announced.getFirstSequence());
                }
                entry.addChanges(change.setDeviceCount(deviceCount));
            }
        }
        return Optional.of(entry.build());
    }

    /** Returns whether the region has followed a later end, whose confirmation was lost. Its homes then get the event anew. */
    private boolean wasEndAnnouncedEarly(String region, RegionNotice notice) {
        Share share = event.getSharesOrDefault(region, Share.getDefaultInstance());
        return notice.getIsClosed()
                && !notice.getIsCancelled()
                && notice.getEndMillis() < event.getEndMillis()
                && !event.getIsCancelled()
                && nowMillis < event.getEndMillis()
                && !EventTable.isUndelivered(share)
                && !EventTable.isClosed(share)
                && !share.getIsFinished();
    }

    /** Returns nothing for a region that has confirmed no part in the event. */
    private Optional<RegionNotice> computeNotice(@Nullable RegionNotice previous, Share share) {
        if (previous != null && previous.getIsClosed()) {
            return Optional.of(previous);
        }
        boolean isPending = EventTable.isUndelivered(share);
        boolean hasRefused = !event.getIsCancelled() && share.getAppliedRevision() < share.getDeliveredRevision();
        boolean keepsPrevious = isPending || (hasRefused && previous != null);
        boolean hasNoShed = (previous == null || !previous.getHasStarted())
                && EventSteps.findShedStep(EventSchedules.listSteps(event), event.getStartMillis())
                        .isEmpty();
        if (keepsPrevious ? previous == null : share.getIsOutOfScope() || hasNoShed) {
            return Optional.empty();
        }
        // A region's report of an early finish can overtake its confirmation of the cancel.
        boolean hasFinishedEarly = share.getIsFinished() && previous != null && nowMillis < previous.getEndMillis();
        boolean isCancelDelivered = event.getIsCancelled() && (!isPending || hasFinishedEarly);
        boolean isCancelled =
                share.getIsCancelledLocally() || (isCancelDelivered && event.getCancelMillis() < event.getEndMillis());
        RegionNotice.Builder notice = previous != null && (keepsPrevious || isCancelled)
                ? previous.toBuilder()
                : RegionNotice.newBuilder()
                        .setStartMillis(event.getStartMillis())
                        .setEndMillis(event.getEndMillis())
                        .setScope(event.getScope());
        boolean hasEnded =
                notice.getEndMillis() <= nowMillis || share.getIsFinished() || hasRefused || isCancelDelivered;
        return Optional.of(notice.setHasStarted(notice.getHasStarted()
                        || notice.getStartMillis() <= (isCancelDelivered ? event.getCancelMillis() : nowMillis))
                .setIsCancelled(isCancelled)
                .setIsClosed(isCancelled || hasEnded)
                .build());
    }

    /** A region that has yet to confirm its first revision keeps the event open. */
    private boolean isClosed() {
        return present.values().stream().allMatch(RegionNotice::getIsClosed)
                && (event.getIsCancelled() || EventTable.hasEnded(event, nowMillis))
                && event.getSharesMap().entrySet().stream()
                        .noneMatch(share ->
                                EventTable.isUndelivered(share.getValue()) && !present.containsKey(share.getKey()));
    }

    private void addChanges() {
        Map<String, RegionNotice> previous = Maps.filterValues(announced, notice -> !notice.getIsClosed());
        Map<String, RegionNotice> next =
                Maps.filterKeys(present, region -> previous.containsKey(region) || !announced.containsKey(region));
        addUnlessCovered(FeedChange.Type.EVENT_CANCELLED, previous, next);
        addUnlessCovered(FeedChange.Type.EVENT_SCHEDULED, next, previous);
        next.forEach((region, notice) -> {
            RegionNotice old = previous.getOrDefault(region, notice);
            if (old.getStartMillis() != notice.getStartMillis() || old.getEndMillis() != notice.getEndMillis()) {
                addChange(FeedChange.Type.EVENT_RESCHEDULED, region, notice, Audience.getDefaultInstance());
            }
        });
        addUnlessCovered(
                FeedChange.Type.EVENT_STARTED,
                Maps.filterValues(next, RegionNotice::getHasStarted),
                Maps.filterValues(previous, RegionNotice::getHasStarted));
        addClosures(FeedChange.Type.EVENT_CANCELLED, next, RegionNotice::getIsCancelled);
        addClosures(FeedChange.Type.EVENT_ENDED, next, notice -> notice.getIsClosed() && !notice.getIsCancelled());
    }

    /** A home with devices in several regions is told once the last of them has closed the event. */
    private void addClosures(FeedChange.Type type, Map<String, RegionNotice> next, Predicate<RegionNotice> filter) {
        addUnlessCovered(
                type, Maps.filterValues(next, filter::test), Maps.filterValues(next, notice -> !notice.getIsClosed()));
    }

    /** Adds a change for the homes of {@code notices} that are not among those of {@code excluded}. */
    private void addUnlessCovered(
            FeedChange.Type type, Map<String, RegionNotice> notices, Map<String, RegionNotice> excluded) {
        notices.forEach((region, notice) -> {
            RegionNotice other = excluded.get(region);
            if (other != null && other.getScope().equals(notice.getScope())) {
                return;
            }
            // An audience has one scope, although regions differ in theirs while an amend is pending.
            EventScope scope = other == null
                    ? excluded.values().stream().findFirst().orElse(notice).getScope()
                    : other.getScope();
            addChange(
                    type,
                    region,
                    notice,
                    Audience.newBuilder()
                            .setScope(scope)
                            .addAllRegions(Maps.filterValues(
                                            excluded, value -> value.getScope().equals(scope))
                                    .keySet())
                            .build());
        });
    }

    private void addChange(FeedChange.Type type, String region, RegionNotice notice, Audience excluded) {
        ChangeRecord change = ChangeRecord.newBuilder()
                .setType(type.name())
                .setEventId(event.getEventId())
                .setStartMillis(notice.getStartMillis())
                .setEndMillis(notice.getEndMillis())
                .setAudience(Audience.newBuilder().setScope(notice.getScope()))
                .setExcludedAudience(excluded)
                .build();
        changes.computeIfAbsent(change, ChangeRecord::toBuilder)
                .getAudienceBuilder()
                .addRegions(region);
    }
}

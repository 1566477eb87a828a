package io.gridshed.center.feed;

import com.google.common.base.Strings;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.FeedTable;
import io.gridshed.centerstate.HomeHistory;
import io.gridshed.centerstate.ListingHistory;
import io.gridshed.client.feed.FeedChange;
import io.gridshed.client.feed.FeedPage;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.feed.Audience;
import io.gridshed.proto.feed.ChangeRecord;
import io.gridshed.proto.feed.DeviceListing;
import io.gridshed.proto.feed.FeedPosition;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.settlement.payments.HomeMeasurements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the feed from a position, and lists each change's homes as they were at its time. It takes no lock. Not thread-safe. */
final class FeedReader {
    private static final int MAX_HOME_COUNT = 1000;
    private static final Pattern CURSOR_PATTERN = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

    private final FeedTable feed;
    private final DeviceDirectory directory;
    private final HomeHistory homes;
    private final ListingHistory listings;
    private FeedPosition position;

    FeedReader(CenterState state, FeedPosition position) {
        feed = state.getFeed();
        directory = state.getDirectory();
        homes = state.getHomeHistory();
        listings = state.getListingHistory();
        this.position = position;
    }

    static String formatCursor(FeedPosition position) {
        return position.getSequence() + "-" + position.getDeviceIndex();
    }

    static FeedPosition parseCursor(String cursor) {
        Matcher matcher = CURSOR_PATTERN.matcher(cursor);
        Checks.checkInput(matcher.matches(), "cursor must be the next_cursor of an earlier response");
        return FeedPosition.newBuilder()
                .setSequence(Long.parseLong(matcher.group(1)))
                .setDeviceIndex(Integer.parseInt(matcher.group(2)))
                .build();
    }

    FeedPosition getPosition() {
        return position;
    }

    FeedPage readPage(int maxItemCount) {
        List<FeedChange> items = new ArrayList<>();
        while (items.size() < maxItemCount) {
            ChangeRecord change =
                    feed.streamChanges(position.getSequence()).findFirst().orElse(null);
            if (change == null) {
                break;
            }
            int firstIndex = change.getSequence() == position.getSequence() ? position.getDeviceIndex() : 0;
            position = FeedPosition.newBuilder()
                    .setSequence(change.getSequence() + 1)
                    .build();
            List<String> homeIds = new ArrayList<>();
            for (var indexes = streamCandidates(change, firstIndex).iterator(); indexes.hasNext(); ) {
                int index = indexes.nextInt();
                List<String> representedIds = listRepresentedHomes(index, change);
                if (!homeIds.isEmpty() && homeIds.size() + representedIds.size() > MAX_HOME_COUNT) {
                    position = FeedPosition.newBuilder()
                            .setSequence(change.getSequence())
                            .setDeviceIndex(index)
                            .build();
                    break;
                }
                homeIds.addAll(representedIds);
            }
            if (!homeIds.isEmpty() || !change.hasAudience()) {
                items.add(describeChange(change, homeIds));
            }
        }
        return new FeedPage(items, formatCursor(position));
    }

    private IntStream streamCandidates(ChangeRecord change, int firstIndex) {
        Audience audience = change.getAudience();
        EventScope scope = audience.getScope();
        IntPredicate isCandidate;
        if (scope.getFeedersCount() > 0) {
            isCandidate = directory.findLabelledDevices(DeviceField.FEEDER, scope.getFeedersList())::contains;
        } else if (scope.getSubstationsCount() > 0) {
            isCandidate = directory.findLabelledDevices(DeviceField.SUBSTATION, scope.getSubstationsList())::contains;
        } else {
            isCandidate = index -> audience.getRegionsList().contains(directory.getFinalRegion(index));
        }
        return IntStream.range(firstIndex, audience.getRegionsCount() == 0 ? 0 : directory.getDeviceCount())
                .filter(isCandidate.or(index -> listings.mayHaveChanged(index, getFirstSequence(change))));
    }

    /** A home is listed at its first device in the audience. */
    private List<String> listRepresentedHomes(int index, ChangeRecord change) {
        int deviceCount = change.getDeviceCount() == 0 ? Integer.MAX_VALUE : change.getDeviceCount();
        List<String> homeIds = new ArrayList<>(1);
        for (String homeId : index < deviceCount ? listAudienceHomes(index, change) : List.<String>of()) {
            if ((homeId.isEmpty()
                            ? Set.of(index)
                            : homes.findMemberships(homeId).keySet())
                    .stream().filter(other -> other < deviceCount).noneMatch(other -> {
                        DeviceListing member = listings.getListing(other, change.getSequence());
                        return (member.getHomeId().equals(homeId) && isInAudience(member, change.getExcludedAudience()))
                                || (other < index
                                        && listAudienceHomes(other, change).contains(homeId));
                    })) {
                homeIds.add(HomeMeasurements.resolveHomeId(homeId, directory.getDeviceId(index)));
            }
        }
        return homeIds;
    }

    /** Returns the homes with which a device was in the change's audience. */
    private List<String> listAudienceHomes(int index, ChangeRecord change) {
        List<String> homeIds = new ArrayList<>(1);
        for (DeviceListing listing : listings.listListings(index, getFirstSequence(change), change.getSequence())) {
            if (isInAudience(listing, change.getAudience()) && !homeIds.contains(listing.getHomeId())) {
                homeIds.add(listing.getHomeId());
            }
        }
        return homeIds;
    }

    private static long getFirstSequence(ChangeRecord change) {
        return change.getFirstAudienceSequence() == 0
                ? change.getSequence()
                : Math.min(change.getSequence(), change.getFirstAudienceSequence());
    }

    private static boolean isInAudience(DeviceListing device, Audience audience) {
        if (!audience.getRegionsList().contains(device.getRegion())) {
            return false;
        }
        EventScope scope = audience.getScope();
        return matchesFilter(scope.getSubstationsList(), device.getSubstation())
                && matchesFilter(scope.getFeedersList(), device.getFeeder())
                && matchesFilter(scope.getProgramsList(), device.getProgram())
                && matchesFilter(scope.getDeviceTypesList(), device.getDeviceType());
    }

    private static <T> boolean matchesFilter(List<T> permittedValues, T value) {
        return permittedValues.isEmpty() || permittedValues.contains(value);
    }

    private static FeedChange describeChange(ChangeRecord change, List<String> homeIds) {
        return new FeedChange(
                change.getSequence(),
                Instant.ofEpochMilli(change.getTimeMillis()),
                FeedChange.Type.valueOf(change.getType()),
                Strings.emptyToNull(change.getEventId()),
                RegionViews.toInstant(change.getStartMillis()),
                RegionViews.toInstant(change.getEndMillis()),
                change.hasAudience() ? homeIds : null,
                change.getResultVersion() == 0 ? null : change.getResultVersion(),
                change.getPaymentRunNumber() == 0 ? null : change.getPaymentRunNumber());
    }
}

package io.gridshed.centerstate;

import io.gridshed.proto.feed.DeviceListing;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The home, labels and region that each device had at each change of the feed. The apply thread writes, and any thread may read without
 * the state's lock.
 */
public final class ListingHistory {
    private final DeviceDirectory directory;
    private final FeedTable feed;
    private final StateVersion version;
    private final RecordTable<DeviceListing> listings;

    ListingHistory(DeviceDirectory directory, FeedTable feed, RecordStore store, StateVersion version) {
        this.directory = directory;
        this.feed = feed;
        this.version = version;
        listings = new RecordTable<>(store, TableId.DEVICE_LISTINGS, DeviceListing.parser());
    }

    /** Returns the listing that the device had when the feed got the change with {@code sequence}. */
    public DeviceListing getListing(int index, long sequence) {
        // The writer saves a listing before it changes the directory, so that is read first.
        DeviceListing present = directory.getListing(index);
        return !mayHaveChanged(index, sequence)
                ? present
                : listings.streamAscending(RecordKey.fromNumbers(index, sequence), RecordKey.fromNumbers(index + 1L))
                        .findFirst()
                        .orElse(present);
    }

    /** Returns the listings that the device had at the changes from {@code firstSequence} to {@code lastSequence}, oldest first. */
    public List<DeviceListing> listListings(int index, long firstSequence, long lastSequence) {
        DeviceListing last = getListing(index, lastSequence);
        return firstSequence >= lastSequence || !mayHaveChanged(index, firstSequence)
                ? List.of(last)
                : Stream.concat(
                                listings.streamAscending(
                                        RecordKey.fromNumbers(index, firstSequence),
                                        RecordKey.fromNumbers(index, lastSequence)),
                                Stream.of(last))
                        .toList();
    }

    /** Returns false, without a read of the store, only if the device's listing is that of the change with {@code sequence}. */
    public boolean mayHaveChanged(int index, long sequence) {
        return directory.getListingMark(index) >= computeMark(sequence);
    }

    /** Keeps the present listing for the changes that the feed has, unless they have one. */
    void saveListing(int index) {
        long lastSequence = version.isVersion5() ? 0 : feed.getEndPosition().getSequence() - 1;
        RecordKey key = RecordKey.fromNumbers(index, lastSequence);
        if (lastSequence > 0
                && (!mayHaveChanged(index, lastSequence)
                        || listings.findRecord(key).isEmpty())) {
            listings.putRecord(key, directory.getListing(index));
            directory.setListingMark(index, computeMark(lastSequence));
        }
    }

    /** A sequence is about a time in milliseconds, so its minutes fit an int. */
    private static int computeMark(long sequence) {
        return Math.clamp(Math.ceilDiv(sequence, 60_000), 1, Integer.MAX_VALUE);
    }
}

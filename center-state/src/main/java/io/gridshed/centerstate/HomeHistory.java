package io.gridshed.centerstate;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.proto.premises.HomeChange;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * When each device was in each home. A result keeps the homes of its event, so whatever is computed for a past time must too. A
 * device's first home has it from time 0. The apply thread writes, and any thread may read without the state's lock.
 */
public final class HomeHistory {
    private final DeviceDirectory directory;
    private final StateVersion version;
    private final RecordTable<HomeChange> changes;

    HomeHistory(DeviceDirectory directory, RecordStore store, StateVersion version) {
        this.version = version;
        this.directory = directory;
        changes = new RecordTable<>(store, TableId.HOME_CHANGES, HomeChange.parser());
    }

    /** Returns, by directory index, the times at which a device was in the home. Removed devices are included. */
    public SortedMap<Integer, RangeSet<Long>> findMemberships(String homeId) {
        SortedMap<Integer, RangeSet<Long>> memberships = new TreeMap<>();
        // The writer records a change before it changes the directory, so that is read first.
        for (int index : directory.findHomeDevices(List.of(homeId))) {
            memberships.put(index, TreeRangeSet.create(List.of(Range.atLeast(0L))));
        }
        changes.streamDescending(RecordKey.fromText(homeId + "\0"), RecordKey.fromText(homeId + "\1"))
                .forEachOrdered(change -> {
                    RangeSet<Long> times =
                            memberships.computeIfAbsent(change.getDeviceIndex(), _ -> TreeRangeSet.create());
                    Range<Long> earlier = Range.closedOpen(0L, change.getTimeMillis());
                    if (change.getHasJoined()) {
                        times.remove(earlier);
                    } else {
                        times.add(earlier);
                    }
                });
        return memberships;
    }

    /** Returns the directory indexes of the devices that were in the home at {@code timeMillis}, in ascending order. */
    public List<Integer> listDevices(String homeId, long timeMillis) {
        return findMemberships(homeId).entrySet().stream()
                .filter(membership -> membership.getValue().contains(timeMillis))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Call it before the directory has the new home. */
    void recordHome(int index, String homeId, long nowMillis) {
        String formerHomeId = directory.getHomeId(index);
        if (!formerHomeId.equals(homeId) && !version.isVersion5()) {
            HomeChange.Builder change =
                    HomeChange.newBuilder().setDeviceIndex(index).setTimeMillis(nowMillis);
            addChange(formerHomeId, change.build());
            addChange(homeId, change.setHasJoined(true).build());
        }
    }

    private void addChange(String homeId, HomeChange change) {
        if (homeId.isEmpty()) {
            return;
        }
        RecordKey key =
                RecordKey.fromText(homeId + "\0").appendNumbers(change.getTimeMillis(), change.getDeviceIndex());
        if (changes.findRecord(key).isPresent()) {
            // The opposite change has the same time, so the two cancel each other.
            changes.deleteRecord(key);
        } else {
            changes.putRecord(key, change);
        }
    }
}

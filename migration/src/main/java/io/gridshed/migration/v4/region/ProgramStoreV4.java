package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableMap;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.Program;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredProgram;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Programs and their seasons. The apply thread writes; any thread reads. */
final class ProgramStoreV4 {
    private final DeviceTableV4 devices;
    private final EventStoreV4 events;
    private volatile ImmutableMap<String, StoredProgram> programs = ImmutableMap.of();

    ProgramStoreV4(DeviceTableV4 devices, EventStoreV4 events) {
        this.devices = devices;
        this.events = events;
    }

    /** Returns a new map from values of {@link DeviceFieldV4#PROGRAM} to programs. Its default value has no limits. */
    Int2ObjectMap<Program> indexProgramsByValue() {
        Int2ObjectMap<Program> index = new Int2ObjectOpenHashMap<>();
        index.defaultReturnValue(Program.getDefaultInstance());
        programs.forEach((name, stored) -> devices.findNameValues(DeviceFieldV4.PROGRAM, List.of(name))
                .forEach((int value) -> index.put(value, stored.getProgram())));
        return index;
    }

    /** Returns those of {@code members} whose program has a rest. */
    RoaringBitmap filterDevicesWithRest(RoaringBitmap members) {
        Int2ObjectMap<Program> index = indexProgramsByValue();
        return index.isEmpty()
                ? new RoaringBitmap()
                : BitmapsV4.filterBitmap(
                        members,
                        deviceIndex -> index.get(devices.getValue(DeviceFieldV4.PROGRAM, deviceIndex))
                                        .getMinRestMillis()
                                > 0);
    }

    /** Groups {@code members} by the end of a curtailment from {@code beginMillis} that lasts their program's whole limit. */
    Map<Long, RoaringBitmap> groupByLimitEnd(RoaringBitmap members, long beginMillis) {
        Int2ObjectMap<Program> index = indexProgramsByValue();
        Map<Long, RoaringBitmap> cohorts = new TreeMap<>();
        members.forEach((int deviceIndex) -> {
            long durationMillis = index.get(devices.getValue(DeviceFieldV4.PROGRAM, deviceIndex))
                    .getMaxEventDurationMillis();
            cohorts.computeIfAbsent(
                            durationMillis == 0 ? RoundApplierV4.NO_LIMIT : beginMillis + durationMillis,
                            _ -> new RoaringBitmap())
                    .add(deviceIndex);
        });
        return cohorts;
    }

    /** Returns the start of the season that the program's counts are of, or 0 if none has begun. */
    long getSeasonStartMillis(String name) {
        StoredProgram stored = programs.getOrDefault(name, StoredProgram.getDefaultInstance());
        long startMillis = stored.getProgram().getSeasonStartMillis();
        return stored.getIsSeasonPending() || startMillis == 0 ? stored.getPreviousSeasonStartMillis() : startMillis;
    }

    /** Counts the events of devices that have joined a program from the start of its season. */
    void recountMembers(String name, RoaringBitmap joined) {
        long startMillis = getSeasonStartMillis(name);
        if (startMillis != 0) {
            SeasonCounterV4.recountEvents(devices, events, joined, startMillis);
        }
    }

    void putProgram(Program program, EntryContextV4 context) {
        startDueSeasons(context);
        StoredProgram previous = programs.get(program.getName());
        long startMillis = program.getSeasonStartMillis();
        StoredProgram.Builder stored = StoredProgram.newBuilder().setProgram(program);
        if (context.formatVersion() < 4) {
            stored.setIsSeasonPending(startMillis > context.timeMillis()
                    || (previous != null && startMillis > previous.getProgram().getSeasonStartMillis()));
        } else {
            long countedFromMillis = getSeasonStartMillis(program.getName());
            stored.setIsSeasonPending(startMillis != 0 && startMillis != countedFromMillis)
                    .setPreviousSeasonStartMillis(countedFromMillis);
        }
        storeProgram(stored.build());
        startDueSeasons(context);
    }

    void startDueSeasons(EntryContextV4 context) {
        for (StoredProgram stored : programs.values()) {
            if (isSeasonDue(stored, context.timeMillis())) {
                Program program = stored.getProgram();
                RoaringBitmap members = devices.findDevicesByName(DeviceFieldV4.PROGRAM, List.of(program.getName()));
                if (context.formatVersion() < 4) {
                    members.forEach(
                            (int deviceIndex) -> devices.setValue(DeviceFieldV4.SEASON_EVENT_COUNT, deviceIndex, 0));
                } else {
                    SeasonCounterV4.recountEvents(devices, events, members, program.getSeasonStartMillis());
                }
                storeProgram(stored.toBuilder().setIsSeasonPending(false).build());
            }
        }
    }

    void storeProgram(StoredProgram stored) {
        programs = ImmutableMap.<String, StoredProgram>builder()
                .putAll(programs)
                .put(stored.getProgram().getName(), stored)
                .buildKeepingLast();
    }

    Stream<SnapshotPart> captureParts() {
        return programs.values().stream()
                .map(stored -> SnapshotPart.newBuilder().setProgram(stored).build());
    }

    private static boolean isSeasonDue(StoredProgram stored, long timeMillis) {
        return stored.getIsSeasonPending() && stored.getProgram().getSeasonStartMillis() <= timeMillis;
    }
}

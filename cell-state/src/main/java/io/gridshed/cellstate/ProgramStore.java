package io.gridshed.cellstate;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredProgram;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Programs and their seasons. The apply thread writes; any thread reads. */
final class ProgramStore {
    private final DeviceTable devices;
    private final SeasonCounter counter;
    private volatile ImmutableMap<String, StoredProgram> programs = ImmutableMap.of();

    ProgramStore(DeviceTable devices, SeasonCounter counter) {
        this.devices = devices;
        this.counter = counter;
    }

    Program getProgram(String name) {
        StoredProgram stored = programs.get(name);
        return stored == null ? Program.newBuilder().setName(name).build() : stored.getProgram();
    }

    /** Returns a new map from values of {@link DeviceField#PROGRAM} to programs. Its default value has no limits. */
    Int2ObjectMap<Program> indexProgramsByValue() {
        Int2ObjectMap<Program> index = new Int2ObjectOpenHashMap<>();
        index.defaultReturnValue(Program.getDefaultInstance());
        programs.forEach((name, stored) -> devices.findNameValues(DeviceField.PROGRAM, List.of(name))
                .forEach((int value) -> index.put(value, stored.getProgram())));
        return index;
    }

    boolean hasRest() {
        return programs.values().stream().anyMatch(stored -> stored.getProgram().getMinRestMillis() > 0);
    }

    /** Returns a new bitmap of those {@code members} whose program has a rest. */
    RoaringBitmap filterDevicesWithRest(RoaringBitmap members) {
        return hasRest()
                ? groupByProgram(members, program -> Long.signum(program.getMinRestMillis()))
                        .getOrDefault(1L, new RoaringBitmap())
                : new RoaringBitmap();
    }

    private Map<Long, RoaringBitmap> groupByProgram(RoaringBitmap members, ToLongFunction<Program> computeKey) {
        var keysByValue = new Int2LongOpenHashMap();
        keysByValue.defaultReturnValue(computeKey.applyAsLong(Program.getDefaultInstance()));
        indexProgramsByValue().forEach((value, program) -> keysByValue.put(value, computeKey.applyAsLong(program)));
        return Bitmaps.groupBatches(members, batch -> {
            int[] values = devices.getValues(DeviceField.PROGRAM, batch);
            var keys = new long[values.length];
            for (int i = 0; i < keys.length; i++) {
                keys[i] = keysByValue.get(values[i]);
            }
            return keys;
        });
    }

    /** Groups {@code members} by the end of a curtailment from {@code beginMillis} that lasts their program's whole limit. */
    Map<Long, RoaringBitmap> groupByLimitEnd(RoaringBitmap members, long beginMillis) {
        return groupByProgram(
                members,
                program -> program.getMaxEventDurationMillis() == 0
                        ? RoundApplier.NO_LIMIT
                        : beginMillis + program.getMaxEventDurationMillis());
    }

    /** Returns the start of the season that the program's counts are of, or 0 if none has begun. */
    long getSeasonStartMillis(String name) {
        StoredProgram stored = programs.getOrDefault(name, StoredProgram.getDefaultInstance());
        long startMillis = stored.getProgram().getSeasonStartMillis();
        return stored.getIsSeasonPending() || startMillis == 0 ? stored.getPreviousSeasonStartMillis() : startMillis;
    }

    /** Counts the events of devices that have joined a program or the region, from the start of their seasons. */
    void recountMembers(RoaringBitmap joined) {
        groupBySeasonStart(joined).forEach((startMillis, members) -> counter.recountEvents(members, startMillis));
    }

    /**
     * Updates the counts of {@code changed} after a change of one event's periods.
     *
     * @param keepsStarts whether the change added, removed and moved no period's start
     */
    void updateSeasonCounts(EventPeriods before, EventPeriods after, RoaringBitmap changed, boolean keepsStarts) {
        long lastStartMillis =
                programs.keySet().stream().mapToLong(this::getSeasonStartMillis).reduce(0, Math::max);
        // Nearly every event lies within the season of every program, so no device's program needs to be read.
        boolean isInAllSeasons = Iterables.all(
                Iterables.concat(before.getCohorts(), after.getCohorts()),
                cohort -> cohort.getStartMillis() >= lastStartMillis);
        if (isInAllSeasons && keepsStarts) {
            return;
        }
        (isInAllSeasons ? Map.of(lastStartMillis, changed) : groupBySeasonStart(changed))
                .forEach((startMillis, members) -> counter.updateCounts(before, after, members, startMillis));
    }

    private Map<Long, RoaringBitmap> groupBySeasonStart(RoaringBitmap members) {
        return groupByProgram(members, program -> getSeasonStartMillis(program.getName()));
    }

    void putProgram(Program program, EntryContext context) {
        startDueSeasons(context);
        long startMillis = program.getSeasonStartMillis();
        StoredProgram.Builder stored = StoredProgram.newBuilder().setProgram(program);
        long countedFromMillis = getSeasonStartMillis(program.getName());
        stored.setIsSeasonPending(startMillis != 0 && startMillis != countedFromMillis)
                .setPreviousSeasonStartMillis(countedFromMillis);
        storeProgram(stored.build());
        startDueSeasons(context);
    }

    boolean isSeasonDue(long timeMillis) {
        return programs.values().stream().anyMatch(stored -> isSeasonDue(stored, timeMillis));
    }

    void startDueSeasons(EntryContext context) {
        for (StoredProgram stored : programs.values()) {
            if (isSeasonDue(stored, context.timeMillis())) {
                Program program = stored.getProgram();
                RoaringBitmap members = devices.findDevicesByName(DeviceField.PROGRAM, List.of(program.getName()));
                counter.recountEvents(members, program.getSeasonStartMillis());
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

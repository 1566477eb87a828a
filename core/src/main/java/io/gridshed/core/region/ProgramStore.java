package io.gridshed.core.region;

import com.google.common.collect.ImmutableMap;
import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.core.region.proto.StoredProgram;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Programs and their seasons. The apply thread writes; any thread reads. */
final class ProgramStore {
    private final DeviceTable devices;
    private volatile ImmutableMap<String, StoredProgram> programs = ImmutableMap.of();

    ProgramStore(DeviceTable devices) {
        this.devices = devices;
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

    void putProgram(Program program, long timeMillis) {
        startDueSeasons(timeMillis);
        StoredProgram previous = programs.get(program.getName());
        boolean isSeasonPending = program.getSeasonStartMillis() > timeMillis
                || (previous != null
                        && program.getSeasonStartMillis()
                                > previous.getProgram().getSeasonStartMillis());
        storeProgram(StoredProgram.newBuilder()
                .setProgram(program)
                .setIsSeasonPending(isSeasonPending)
                .build());
        startDueSeasons(timeMillis);
    }

    boolean isSeasonDue(long timeMillis) {
        return programs.values().stream().anyMatch(stored -> isSeasonDue(stored, timeMillis));
    }

    void startDueSeasons(long timeMillis) {
        for (StoredProgram stored : programs.values()) {
            if (isSeasonDue(stored, timeMillis)) {
                devices.findDevicesByName(
                                DeviceField.PROGRAM, List.of(stored.getProgram().getName()))
                        .forEach((int deviceIndex) -> devices.setValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex, 0));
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

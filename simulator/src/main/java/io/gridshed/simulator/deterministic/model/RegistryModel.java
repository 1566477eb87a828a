package io.gridshed.simulator.deterministic.model;

import io.gridshed.client.config.CellMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The devices' attributes: a change replaces the columns that it names, and keeps the others. */
public final class RegistryModel {
    /** Its value is empty while the device is not enrolled. */
    public static final String REGION = "region";

    public static final String HOME_ID = "home_id";

    private final Map<List<String>, Register<String>> registers = new HashMap<>();

    private final Map<String, String> firstCellsByDeviceId = new HashMap<>();
    private Function<String, List<String>> listCells = List::of;

    public void setCellMap(CellMap cellMap) {
        listCells = region -> region.isEmpty() ? List.of() : cellMap.listCells(region);
    }

    public void addPlacement(String deviceId, String cell) {
        firstCellsByDeviceId.put(deviceId, cell);
    }

    /** Returns every cell that may have owned the device. Only a move or a removal lets it leave its first. */
    Set<String> findCells(String deviceId) {
        Set<String> regions = findRegions(deviceId);
        String firstCell = firstCellsByDeviceId.get(deviceId);
        return regions.size() == 1 && firstCell != null
                ? Set.of(firstCell)
                : regions.stream()
                        .flatMap(region -> listCells.apply(region).stream())
                        .collect(Collectors.toSet());
    }

    public void addWrite(Operation operation, String deviceId, String column, String value) {
        getRegister(deviceId, column).addWrite(operation, value);
    }

    /** Returns the values that the column may have at {@code nowMicros}. */
    public Set<String> findValues(String deviceId, String column, long nowMicros) {
        return getRegister(deviceId, column).findCommittedValues(nowMicros, nowMicros);
    }

    Register<String> getRegister(String deviceId, String column) {
        return registers.computeIfAbsent(List.of(deviceId, column), _ -> new Register<>(""));
    }

    /** Returns every region that may have owned the device, and the empty string if it may have been removed. */
    public Set<String> findRegions(String deviceId) {
        return getRegister(deviceId, REGION).listWrites().stream()
                .map(Register.Write::value)
                .collect(Collectors.toSet());
    }
}

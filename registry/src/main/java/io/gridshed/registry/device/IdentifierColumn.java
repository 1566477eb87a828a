package io.gridshed.registry.device;

import io.gridshed.proto.cell.Restriction;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The identifiers of a device that must have only one {@linkplain Spellings spelling}. */
public enum IdentifierColumn {
    DEVICE_ID(null),
    HOME_ID(DeviceField.HOME),
    SUBSTATION(DeviceField.SUBSTATION),
    FEEDER(DeviceField.FEEDER),
    VENDOR_GROUP(DeviceField.VENDOR_GROUP);

    private final @Nullable DeviceField field;

    IdentifierColumn(@Nullable DeviceField field) {
        this.field = field;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public List<String> listIds(Restriction restriction) {
        return switch (this) {
            case DEVICE_ID -> restriction.getDeviceIdsList();
            case HOME_ID -> restriction.getHomeIdsList();
            case SUBSTATION, FEEDER, VENDOR_GROUP -> List.of();
        };
    }

    /**
     * Returns the distinct identifiers that {@code idFilter} accepts, of the devices that {@code deviceFilter} accepts.
     *
     * @param idFilter must be thread-safe
     */
    public Stream<String> findIds(DeviceTable table, Predicate<String> idFilter, IntPredicate deviceFilter) {
        int deviceCount = table.getPublishedCount();
        DeviceIdTable ids = field == null ? table.getDeviceIds() : table.getNameTable(field);
        BitSet candidates = ids.findIndexes(idFilter);
        var matches = new BitSet();
        for (int deviceIndex = 0; deviceIndex < deviceCount && !candidates.isEmpty(); deviceIndex++) {
            int idIndex = field == null ? deviceIndex : table.getValue(field, deviceIndex) - 1;
            if (idIndex >= 0 && candidates.get(idIndex) && !matches.get(idIndex) && deviceFilter.test(deviceIndex)) {
                matches.set(idIndex);
            }
        }
        return matches.stream().mapToObj(ids::getId);
    }
}

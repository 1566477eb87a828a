package io.gridshed.migration;

import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.device.DeviceField;
import java.util.List;
import java.util.ListIterator;
import java.util.Set;
import java.util.function.Function;

/**
 * Renumbers the columns of a device table by their names, since a snapshot stores ordinals.
 *
 * @param getPage returns the page of the device table in a part, or a default instance
 */
record DeviceColumnStep<S, P>(Function<P, SnapshotPart> getPage, Function<SnapshotPart, P> wrapPage)
        implements MigrationStep<S, P> {
    /** The columns that {@link DeviceField} no longer has. Any other missing name fails the step. */
    private static final Set<DeviceFieldV4> REMOVED_FIELDS = Set.of(
            DeviceFieldV4.LAST_RELEASE_SECONDS,
            DeviceFieldV4.PREVIOUS_RELEASE_SECONDS,
            DeviceFieldV4.REST_DELAY_SECONDS);

    @Override
    public void convertState(S released, List<P> parts) {
        for (ListIterator<P> iterator = parts.listIterator(); iterator.hasNext(); ) {
            SnapshotPart page = getPage.apply(iterator.next());
            if (page.getColumnPage().getImage().isEmpty()) {
                continue;
            }
            DeviceFieldV4 field = DeviceFieldV4.values()[page.getColumnPage().getFieldIndex()];
            if (REMOVED_FIELDS.contains(field)) {
                iterator.remove();
            } else {
                SnapshotPart.Builder renumbered = page.toBuilder();
                renumbered
                        .getColumnPageBuilder()
                        .setFieldIndex(DeviceField.valueOf(field.name()).ordinal());
                iterator.set(wrapPage.apply(renumbered.build()));
            }
        }
    }
}

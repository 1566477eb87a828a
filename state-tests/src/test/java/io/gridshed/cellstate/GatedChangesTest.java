package io.gridshed.cellstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.RegistryChange;
import org.junit.jupiter.api.Test;

class GatedChangesTest {
    /** The center adds it on its own, also during an outage of the archive, and later exemptions wait behind it. */
    @Test
    void theEndOfAnEventsOptOutsDoesNotWaitForTheArchive() {
        assertThat(GatedChanges.isGated(
                        RegistryChange.newBuilder().setEndOptOutsEventId("E1").build()))
                .isFalse();
    }
}

package io.gridshed.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.region.proto.RegistryChange;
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

package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.programs.ProgramNames;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.UpdateProgram;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 could store names that differ only in letter case. */
class ProgramNamesTest {
    private final LedgerFixture center = new LedgerFixture();

    @Test
    void prefersAnExactRateNameToAProgramInAnotherLetterCase() {
        center.setRate("heating", 0, "0", "1", "0");
        defineProgram("Heating");
        defineProgram("Default");

        for (String name : new String[] {"heating", "Heating", "default", "Default"}) {
            assertThat(ProgramNames.resolveName(center.replica, name)).isEqualTo(name);
        }
        assertThatThrownBy(() -> ProgramNames.resolveName(center.replica, "DEFAULT"))
                .hasMessageContaining("can be any of [Default, default]");
    }

    @Test
    void changesTheLimitsOfAProgramWhoseNameARateHasInAnotherLetterCase() {
        center.setRate("summer", 0, "0", "1", "0");
        center.setRate("winter", 0, "0", "1", "0");
        defineProgram("Summer");
        defineProgram("Default");

        assertThat(ProgramNames.resolveDefinedName(center.replica, "summer")).isEqualTo("Summer");
        assertThat(ProgramNames.resolveDefinedName(center.replica, "WINTER")).isEqualTo("winter");
        assertThat(ProgramNames.resolveDefinedName(center.replica, "default")).isEqualTo("default");
    }

    private void defineProgram(String name) {
        center.replica.appendEntry(CenterEntry.newBuilder()
                .setRequest(OperatorRequest.newBuilder()
                        .setRequestId(name)
                        .setUpdateProgram(UpdateProgram.newBuilder().setName(name))));
    }
}

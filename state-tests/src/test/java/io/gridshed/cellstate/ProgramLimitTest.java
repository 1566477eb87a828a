package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.Program;
import io.gridshed.protocol.message.DesiredState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgramLimitTest {
    private static final long LIMIT_MILLIS = Duration.ofMinutes(5).toMillis();

    private final CellFixture region = createRegion(1, 2);

    @Test
    void countsEachEventOnceUntilNextSeason() {
        putProgram(Program.newBuilder().setMaxEventsPerSeason(1));
        region.startEvent("E1", 0);
        region.releaseDevices("E1", 0);
        assertThat(region.addDevices("E1", 0).getAddedCount()).isEqualTo(1);
        region.releaseDevices("E1", 0);
        region.confirmStates(0);

        putProgram(Program.newBuilder().setMaxEventsPerSeason(1).setSeasonStartMillis(START_MILLIS + 1000));
        region.startEvent("E2", 0, 1);
        assertThat(region.getCurtailedDevices()).containsExactly(1);

        region.advanceTo(START_MILLIS + 1000);
        assertThat(region.addDevices("E2", 0).getAddedCount()).isEqualTo(1);
    }

    @Test
    void requiresRestBetweenDifferentEventsOnly() {
        putProgram(Program.newBuilder().setMinRestMillis(LIMIT_MILLIS));
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 0, 1);
        region.confirmStates(0, 1);
        region.startEvent("E2", 0);
        region.addDevices("E1", 1);
        assertThat(region.getCurtailedDevices()).containsExactly(1);

        region.advanceTo(START_MILLIS + LIMIT_MILLIS);

        assertThat(region.addDevices("E2", 0).getAddedCount()).isEqualTo(1);
    }

    @Test
    void requiresRestBetweenDifferentEventsOnlyAfterAnUnconfirmedRelease() {
        putProgram(Program.newBuilder().setMinRestMillis(LIMIT_MILLIS));
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 0, 1);
        region.startEvent("E2", 0);
        region.addDevices("E1", 1);
        assertThat(region.getCurtailedDevices()).containsExactly(1);

        region.advanceTo(START_MILLIS + LIMIT_MILLIS);
        assertThat(region.addDevices("E2", 0).getAddedCount()).isZero();

        region.advanceBy(Duration.ofMinutes(15));
        assertThat(region.addDevices("E2", 0).getAddedCount()).isEqualTo(1);
    }

    @Test
    void countsDurationFromFirstCurtailmentInEvent() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS));
        region.startEvent("E1", 0);
        region.releaseDevices("E1", 0);
        region.advanceTo(START_MILLIS + 1000);
        region.addDevices("E1", 0, 1);
        assertThat(region.getDesiredStates())
                .extracting(DesiredState::expiresAtMillis)
                .containsExactly(START_MILLIS + LIMIT_MILLIS, START_MILLIS + 1000 + LIMIT_MILLIS);

        region.advanceTo(START_MILLIS + LIMIT_MILLIS);
        region.addDevices("E1", 0);

        assertThat(region.getCurtailedDevices()).containsExactly(1);
    }

    @Test
    void keepsDurationLimitThroughDisplacement() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS));
        region.startEvent("economic", 0);
        region.advanceTo(START_MILLIS + 1000);
        region.deliverEvent(createSpec("emergency", 1).setPriority(1));

        region.addDevices("emergency", 0);

        assertThat(region.getDesiredState(0).eventId()).isEqualTo("emergency");
        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(START_MILLIS + LIMIT_MILLIS);
    }

    private void putProgram(Program.Builder program) {
        region.applyChange(change -> change.setPutProgram(program.setName("standard")));
    }
}

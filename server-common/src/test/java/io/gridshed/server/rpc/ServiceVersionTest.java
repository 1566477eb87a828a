package io.gridshed.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.CenterState;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceVersionTest {
    /** Sites with different formats must not reach each other, since the older one would ignore fields. */
    @Test
    void namesTheFormatVersionInEachServiceBetweenSites() {
        assertThat(List.of(
                        RegionControlServiceGrpc.SERVICE_NAME,
                        RegionReadingsServiceGrpc.SERVICE_NAME,
                        RegionResultsServiceGrpc.SERVICE_NAME))
                .allMatch(name -> name.contains(".v" + CenterState.FORMAT.currentVersion() + "."));
    }
}

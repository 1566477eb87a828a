package io.gridshed.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceVersionTest {
    /** A site of release 0.3.0 calls these names during a rolling upgrade. */
    @Test
    void keepsTheNamesOfTheServicesBetweenSites() {
        assertThat(List.of(
                        RegionControlServiceGrpc.SERVICE_NAME,
                        RegionReadingsServiceGrpc.SERVICE_NAME,
                        RegionResultsServiceGrpc.SERVICE_NAME))
                .allMatch(name -> name.contains(".v6."));
    }
}

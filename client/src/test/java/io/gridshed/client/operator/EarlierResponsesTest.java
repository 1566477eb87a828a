package io.gridshed.client.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** During an upgrade, the client reads responses of release 0.1.0, which lack the later fields. */
class EarlierResponsesTest {
    @Test
    void readsAnAbsentListAsEmpty() throws IOException {
        EventStatus status = Mappers.JSON.readValue("{\"regions\": [{\"region\": \"north\"}]}", EventStatus.class);

        assertThat(status.alarms()).isEmpty();
        assertThat(status.regions().getFirst().alarms()).isEmpty();
        assertThat(Mappers.JSON.readValue("{}", ReadingFileReport.class).problems())
                .isEmpty();
    }
}

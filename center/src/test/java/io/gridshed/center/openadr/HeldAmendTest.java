package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldAmendTest {
    @Test
    void expiresAHeldTargetWithTheStepThatItChanges(@TempDir Path directory) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed", 1, "threshold_mw: 0.5")) {
            String steps = "[{start: '%s', target_mw: 0.3}, {start: '%s', target_mw: 0.1}]"
                    .formatted(START, START.plusSeconds(600));
            center.services
                    .events()
                    .createEvent(
                            new Caller("admin", "create"),
                            Mappers.YAML.readValue(
                                    "{event_id: E1, steps: %s, end: '%s'}".formatted(steps, START.plusSeconds(3600)),
                                    EventRequest.class));
            var caller = new Caller("admin", "amend");
            var amend = new AmendRequest(0.9, null, null, null, null, null);
            center.services.events().amendEvent(caller, "E1", amend);

            center.advanceMinutes(9);
            assertThat(center.services.events().amendEvent(caller, "E1", amend).approvalId())
                    .isNotNull();
            center.advanceMinutes(1);

            assertThatThrownBy(() -> center.services.events().amendEvent(caller, "E1", amend))
                    .hasMessageContaining("rejected by timeout");
        }
    }
}

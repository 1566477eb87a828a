package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.DecisionCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredRefusalTest {
    private static final Instant END = START.plusSeconds(600);

    /** The cell keeps the copy of the amend, and no longer shows that it had refused it, as after its own restore. */
    @Test
    void keepsRefusingAnAmendThatTheRegionRefusedWhileTheArchiveWasUnavailable(@TempDir Path directory)
            throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            waitUntil()
                    .until(() -> center.services
                            .regions()
                            .getCellHealth("north")
                            .state()
                            .name()
                            .equals("READY"));
            waitUntil()
                    .until(() -> center.services
                                    .events()
                                    .createEvent(
                                            new Caller("admin", "create"),
                                            EventRequest.createRequest("E1", Scope.ALL, 0.5, END))
                                    .outcome()
                            == Outcome.ACKNOWLEDGED);
            Path backup = center.createBackup();
            center.region.endedEventIds.add("E1");
            waitUntil().untilAsserted(() -> assertAmendIsRefused(center));
            waitUntil().until(() -> hasCopyOfAmend(center));
            center.stopAfterDeliveries();
            center.region.endedEventIds.clear();

            center.restoreBackup(backup);

            assertThat(center.services
                            .events()
                            .getEventStatus("E1", Integer.MAX_VALUE, Duration.ZERO)
                            .event()
                            .end())
                    .isEqualTo(END);
            assertAmendIsRefused(center);
        }
    }

    private static void assertAmendIsRefused(TestCenter center) {
        AmendRequest request =
                Mappers.JSON.convertValue(Map.of("end", END.plusSeconds(600).toString()), AmendRequest.class);
        assertThatThrownBy(() -> center.services.events().amendEvent(new Caller("admin", "amend"), "E1", request))
                .hasMessageContaining("had already ended");
    }

    private static boolean hasCopyOfAmend(TestCenter center) throws IOException {
        for (var change : center.region.decisionCopies) {
            DecisionCopy copy = DecisionCopy.parseFrom(change.getStoreDecisionCopy());
            if (copy.getDecision().getRequestId().equals("amend")
                    && copy.getDecision().getEventsCount() > 0) {
                return true;
            }
        }
        return false;
    }
}

package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.files.csv.ColumnMapping;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncheckedListTest {
    @TempDir
    private Path directory;

    @Test
    void listsAnEventAsUnfinishedThatHasEndedOnlyByAnUncheckedClock() throws IOException {
        assertThat(listEventsWithClockAhead(/* isUnfinishedOnly= */ true)).hasSize(1);
    }

    @Test
    void showsAnEventAsActiveThatHasEndedOnlyByAnUncheckedClock() throws IOException {
        assertThat(listEventsWithClockAhead(/* isUnfinishedOnly= */ false))
                .extracting(EventSummary::state)
                .containsExactly(EventState.ACTIVE);
    }

    @Test
    void listsAnExemptionThatHasEndedOnlyByAnUncheckedClock() throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            String list = "home_id,until\nh1," + TestCenter.START.plusSeconds(3600) + "\n";
            var options = new FileUpload.Options(
                    new Caller("admin", "k"), "list.csv", false, ColumnMapping.EMPTY, null, List.of());
            center.services
                    .exemptionImporter()
                    .importExemptions(
                            new FileUpload(options, new ByteArrayInputStream(list.getBytes(UTF_8))),
                            OutputStream.nullOutputStream());

            center.uncheckedOffsetMillis = 86_400_000;

            assertThat(center.services
                            .registry()
                            .listExemptions(new PageRequest(null, 10), _ -> true)
                            .items())
                    .hasSize(1);
        }
    }

    private List<EventSummary> listEventsWithClockAhead(boolean isUnfinishedOnly) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            center.sendUntilDelivered(
                    "POST",
                    "/events",
                    TestCenter.createEventDocument(center.createProgram("p"), TestCenter.START, 500));
            center.uncheckedOffsetMillis = 86_400_000;
            return center.services
                    .events()
                    .listEvents(new PageRequest(null, 10), isUnfinishedOnly)
                    .items();
        }
    }
}

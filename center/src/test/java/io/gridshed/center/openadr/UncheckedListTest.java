package io.gridshed.center.openadr;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import java.io.IOException;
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

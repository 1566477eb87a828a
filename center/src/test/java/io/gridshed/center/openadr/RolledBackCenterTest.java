package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.RecordRollback;
import io.gridshed.proto.center.Rollback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A center that has started from an old disk, and knows it. */
class RolledBackCenterTest {
    private TestCenter center;

    @BeforeEach
    void startCenter(@TempDir Path directory) throws IOException {
        center = new TestCenter(directory, "client_name: gridshed");
        center.region.reportsRunningRevisions = true;
    }

    @AfterEach
    void stopCenter() throws IOException {
        center.close();
    }

    @Test
    void cancelsTheKnownEventsButAcknowledgesNoCancel() throws IOException {
        createEvent("known");
        rollBackCenter(() -> createEvent("lost"));

        assertRolledBack(this::cancelAllEvents);
        assertRolledBack(
                () -> center.services.events().cancelEvent(createCaller("one"), "lost", CancelRequest.DEFAULT));

        center.awaitEvent("known", EventSpec::getIsCancelled);
    }

    @Test
    void decidesTheReplayOfACancelAfterTheRestore() throws IOException {
        Path archive = rollBackCenter(() -> createEvent("lost"));
        assertRolledBack(this::cancelAllEvents);

        restoreCenter(archive);

        awaitAcknowledgement(this::cancelAllEvents);
        assertThat(center.region.events.get("lost").getIsCancelled()).isTrue();
    }

    @Test
    void deliversOnlyTheAmendsOfEventsThatLostNoRevision() throws IOException {
        createEvent("stale");
        createEvent("current");
        Path archive = rollBackCenter(() -> awaitAcknowledgement(() -> amendEnd("stale", 300)));

        // The second has a higher revision than the cell.
        assertRolledBack(() -> amendEnd("stale", 500));
        assertRolledBack(() -> amendEnd("stale", 550));
        assertRolledBack(() -> amendEnd("current", 60));

        center.awaitEvent(
                "current", spec -> spec.getEndMillis() == START.plusSeconds(60).toEpochMilli());
        long expectedEndMillis = START.plusSeconds(300).toEpochMilli();
        assertThat(center.region.events.get("stale").getEndMillis()).isEqualTo(expectedEndMillis);
        restoreCenter(archive);
        long restoredEndMillis = center.replica.readState(
                state -> state.getEvents().findEvent("stale").orElseThrow().getEndMillis());
        assertThat(restoredEndMillis).isEqualTo(expectedEndMillis);
    }

    @Test
    void commitsNoCreationOrExemptionButRecordsASignIn() throws IOException {
        RestoredKeysTest.importDevice(center);
        rollBackCenter(() -> {});

        assertRolledBack(() -> center.createRecoveredEvent("new"));
        assertRolledBack(() -> center.services
                .exemptions()
                .addExemption(
                        createCaller("exempt"),
                        new ExemptionRequest(null, null, List.of("h1"), "Life support", null, null)));

        assertThat(center.replica
                        .readState(state -> state.getEvents().findEvent("new"))
                        .isEmpty())
                .isTrue();
        center.services.audit().recordAction("admin", "sign_in", "admin");
    }

    @Test
    void confirmsNoOpenAdrRequest() throws IOException {
        String programId = center.createProgram("emergency");
        var document = TestCenter.createEventDocument(programId, START, 100);
        String eventId = center.sendRequest("POST", "/events", document).getId();
        center.sendUntilDelivered("PUT", "/events/" + eventId, document);
        rollBackCenter(() -> {});

        assertThat(List.of(
                        center.sendRequest("POST", "/events", document),
                        center.sendRequest("PUT", "/events/" + eventId, document),
                        center.sendRequest("DELETE", "/events/lost", ""),
                        center.sendRequest("DELETE", "/events/" + eventId, "")))
                .extracting(TestCenter.Response::status)
                .containsOnly(504);

        center.awaitEvent(eventId, EventSpec::getIsCancelled);
        assertThat(center.region.events).containsOnlyKeys(eventId);
    }

    @Test
    void servesAgainAfterARestoreFromAnArchiveThatRecordsTheRollback() throws IOException {
        RestoredKeysTest.importDevice(center);
        Path oldDisk = center.captureSnapshot();
        awaitAcknowledgement(() -> center.services
                .exemptions()
                .addExemption(
                        createCaller("lost"),
                        new ExemptionRequest(null, null, List.of("h1"), "Life support", null, null)));
        center.stopAfterDeliveries();
        center.startOnOldDisk(oldDisk, /* conflictsWithArchive= */ false);
        assertRolledBack(this::putProgram);
        assertRolledBack(this::cancelAllEvents);

        restoreCenter(center.captureSnapshot());

        awaitAcknowledgement(this::putProgram);
        createEvent("new");
    }

    @Test
    @ExpectedToFail(
            value = "The state does not record whether a rollback precedes the last restore",
            withExceptions = ProblemException.class)
    void createsAnEventAfterAnEarlierReleasesRestoreThatKeptTheRollback() throws IOException {
        RestoredKeysTest.importDevice(center);
        restoreCenter(center.captureSnapshot());
        // As after a restore by 44df8a5a, the flag is set although the cell has no change that the center lacks.
        center.replica.appendEntry(CenterEntry.newBuilder()
                .setRecordRollback(RecordRollback.newBuilder()
                        .setCell(CellIdentity.newBuilder().setRegion("north").setCellId("cell"))
                        .setRollback(Rollback.ROLLBACK_CENTER)));

        createEvent("new");
    }

    /** Returns the state that the archive has, which includes the changes of {@code submitLostRequests}. */
    private Path rollBackCenter(Runnable submitLostRequests) throws IOException {
        Path oldDisk = center.captureSnapshot();
        submitLostRequests.run();
        Path archive = center.captureSnapshot();
        center.stopAfterDeliveries();
        center.startOnOldDisk(oldDisk, /* conflictsWithArchive= */ true);
        // The archive accepts no entry of a log that conflicts with it.
        center.createBackup();
        return archive;
    }

    private void restoreCenter(Path archive) throws IOException {
        center.stopLeader();
        center.restoreBackup(archive);
    }

    private void createEvent(String eventId) {
        center.createRecoveredEvent(eventId);
        TestCenter.waitUntil()
                .until(() -> center.replica.readState(
                        state -> state.getEvents().listDeliveries().isEmpty()));
    }

    private OperationResponse amendEnd(String eventId, int seconds) {
        return center.services
                .events()
                .amendEvent(
                        createCaller(eventId + seconds),
                        eventId,
                        new AmendRequest(null, START.plusSeconds(seconds), null, true));
    }

    private OperationResponse cancelAllEvents() {
        return center.services.events().cancelAllEvents(createCaller("all"), CancelRequest.DEFAULT);
    }

    private OperationResponse putProgram() {
        return center.services
                .programs()
                .putProgram(createCaller("program"), "new", new ProgramLimits(1, null, null, null));
    }

    private static Caller createCaller(String requestId) {
        return new Caller("admin", requestId);
    }

    private static void awaitAcknowledgement(Supplier<OperationResponse> sendRequest) {
        TestCenter.waitUntil().until(() -> sendRequest.get().outcome() == Outcome.ACKNOWLEDGED);
    }

    private static void assertRolledBack(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        failure -> assertThat(failure.getProblem().hasType(ProblemType.CENTER_ROLLED_BACK))
                                .isTrue())
                .hasMessageContainingAll("--site REGION", "archive restore");
    }
}

package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createCancelDocument;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.center.EventCell;
import io.gridshed.center.openadr.TestCenter.Response;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Role;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.TokenDetails;
import io.gridshed.client.operator.TokenRequest;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.server.openadr.Forms;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.ResultStage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTest {
    private static final String NOW = "0001-01-01";

    private TestCenter center;
    private String programId;

    @BeforeEach
    void startCenter(@TempDir Path directory) throws IOException {
        center = new TestCenter(
                directory,
                "programs: {negative: {shed_sign: negative, confirm: true}, levels: {levels_mw: {1: 0.2, 3: 0.9}}}");
        programId = center.createProgram("emergency");
    }

    @AfterEach
    void stopCenter() throws IOException {
        center.close();
    }

    @Test
    void numbersAmendmentsAndKeepsTheMeaningOfNow() {
        String eventId = createEvent(NOW, 500);
        assertThat(center.awaitEvent(eventId, _ -> true).getTargetWatts()).isEqualTo(500_000);
        center.advanceMinutes(5);

        Response amended = replaceEvent(eventId, createEventDocument(programId, NOW, 300, 400));
        Response repeated = replaceEvent(eventId, createEventDocument(programId, NOW, 300, 400));

        assertThat(amended.getHeader("Gridshed-Revision")).isEqualTo("2");
        assertThat(repeated.body()).isEqualTo(amended.body());
        assertThat(amended.body().at("/intervalPeriod/start").asText()).isEqualTo("0001-01-01T00:00:00Z");
        EventSpec spec = center.awaitTarget(eventId, 300_000);
        assertThat(spec.getEndMillis()).isEqualTo(START.plusSeconds(1200).toEpochMilli());
    }

    @Test
    void appliesTheNextStepAfterAFailover() throws IOException {
        String eventId = createEvent(START, 500, 800, 200);
        center.advanceMinutes(10);
        center.awaitTarget(eventId, 800_000);

        center.failOver();
        center.advanceMinutes(10);

        center.awaitTarget(eventId, 200_000);
        assertThat(center.sendGet("/events/" + eventId).getHeader("Gridshed-Revision"))
                .isEqualTo("1");
    }

    @Test
    void resumesAfterALongGapInACutOffRegion() throws IOException {
        EventCell cell = center.attachCell(center.region);
        String eventId = createEvent(START, 500, 0, 0, 200);
        center.awaitEvent(eventId, _ -> true);
        center.failOver();
        center.region.setCutOff(true);

        center.advanceMinutes(31);

        assertThat(cell.listRunningEvents())
                .extracting(EventSpec::getTargetWatts)
                .containsExactly(200_000L);
        assertThat(center.region.events).containsOnlyKeys(eventId);
    }

    @Test
    void mapsSimpleLevelsToTheProgramsMegawatts() {
        String document = createEventDocument(center.createProgram("levels"), START, 1, 0, 3)
                .toString()
                .replace("DISPATCH_SETPOINT_RELATIVE", "SIMPLE");

        String eventId = center.sendRequest("POST", "/events", document).getId();

        assertThat(center.awaitEvent(eventId, _ -> true).getStepsList())
                .extracting(EventStep::getWatts)
                .containsExactly(200_000L, 0L, 900_000L);
        for (String level : List.of("2", "1.5", "-1")) {
            assertThat(center.sendRequest("POST", "/events", document.replace("[3.0]", "[" + level + "]"))
                            .body()
                            .path("detail")
                            .asText())
                    .contains("levels are 0 and [1, 3]");
        }
    }

    @Test
    void guardsTheDurationOfALaterOccurrence() {
        var document = createEventDocument(programId, START, 500, 0, 200);
        document.withObject("/intervals/2/intervalPeriod").put("duration", "PT9H");

        assertThat(center.sendRequest("POST", "/events", document)
                        .body()
                        .path("detail")
                        .asText())
                .contains("9.0 hours");
    }

    @Test
    void answersNoPendingCancelAsASuccess() throws IOException {
        String eventId = createEvent(NOW, 500);
        String path = "/events/" + eventId;
        center.awaitEvent(eventId, _ -> true);
        center.region.isReachable = false;

        assertThat(center.sendRequest("PUT", path, createCancelDocument(programId))
                        .status())
                .isEqualTo(503);
        assertThat(center.sendRequest("DELETE", path, "").body().get("detail").asText())
                .contains("regions=[north]");
        assertThat(center.sendRequest("DELETE", path, "").status()).isEqualTo(503);
        assertThat(center.sendGet(path).getHeader("Gridshed-Outcome")).isEqualTo("pending");
        assertThat(Documents.isCancellation(center.sendGet(path).body())).isTrue();

        center.region.isReachable = true;
        center.failOver();
        assertThat(center.sendUntilDelivered("DELETE", path, "").status()).isEqualTo(200);
        assertThat(center.region.events.get(eventId).getIsCancelled()).isTrue();
        assertThat(center.sendGet(path).status()).isEqualTo(404);
        assertThat(center.sendGet("/events").body()).isEmpty();
    }

    @Test
    void followsTheStepsAndAmendmentsOfAnEventThatIsNewerThanTheBackup() throws IOException {
        Path backup = center.createBackup();
        String eventId = createEvent(START.toString(), 500, 600);
        center.awaitEvent(eventId, _ -> true);
        center.awaitDecisionCopy();
        center.stopAfterDeliveries();

        center.restoreBackup(backup);

        center.advanceMinutes(10);
        center.awaitTarget(eventId, 600_000);
        assertThat(replaceEvent(eventId, createEventDocument(programId, START, 500, 700))
                        .status())
                .isEqualTo(200);
        center.awaitTarget(eventId, 700_000);
    }

    @Test
    void deniesNoEventThatStillRuns() {
        center.createRecoveredEvent("oe-1");

        assertThat(center.sendRequest("DELETE", "/events/oe-1", "").status()).isEqualTo(409);
        assertThat(center.sendGet("/events/oe-1").status()).isEqualTo(409);
    }

    @Test
    void revivesNoCancelledEvent() {
        String cancelledId = createEvent(NOW, 500);
        String overriddenId = createEvent(NOW, 500, 600);
        assertThat(replaceEvent(cancelledId, createCancelDocument(programId)).status())
                .isEqualTo(200);
        center.services.events().cancelEvent(new Caller("admin", "cancel"), overriddenId, CancelRequest.DEFAULT);
        center.awaitEvent(overriddenId, EventSpec::getIsCancelled);

        assertThat(replaceEvent(cancelledId, createEventDocument(programId, NOW, 500))
                        .status())
                .isEqualTo(409);
        assertThat(replaceEvent(overriddenId, createEventDocument(programId, START.plusSeconds(60), 1))
                        .status())
                .isEqualTo(409);
        assertThat(center.region.events.values()).hasSize(2).allMatch(EventSpec::getIsCancelled);
    }

    @Test
    void amendsTheStart() {
        String eventId = createEvent(START.plusSeconds(3600), 500);

        replaceEvent(eventId, createEventDocument(programId, START.plusSeconds(1800), 500));

        assertThat(center.region.events.get(eventId).getStartMillis())
                .isEqualTo(START.plusSeconds(1800).toEpochMilli());
    }

    @Test
    void restoresGraduallyWhenAnAmendmentEndsTheEvent() {
        String eventId = createEvent(START, 500, 500);
        center.advanceMinutes(15);

        replaceEvent(eventId, createEventDocument(programId, START, 500));

        EventSpec spec = center.awaitTarget(eventId, 0);
        assertThat(spec.getEndMillis()).isEqualTo(START.plusSeconds(900).toEpochMilli());
        assertThat(spec.getRestoreWindowMillis()).isEqualTo(120_000);
    }

    @Test
    void createsAndAmendsAnImmediateEventWithTheDefaultDuration() {
        String eventId = center.sendRequest(
                        "POST",
                        "/events",
                        createEventDocument(programId, NOW, 500).put("duration", "PT0S"))
                .getId();

        replaceEvent(eventId, createEventDocument(programId, NOW, 300).put("duration", "PT0S"));

        center.awaitEvent(eventId, spec -> spec.getTargetWatts() == 300_000 && !spec.getIsCancelled());
    }

    @Test
    void acknowledgesNoPossibleCancelAsAnAmendment() {
        String scheduledId = createEvent(START.plusSeconds(3600), 500);
        String immediateId = createEvent(NOW, 500);
        JsonNode minimal = createEventDocument(programId, NOW, 500).put("duration", "PT0S");

        assertThat(replaceEvent(immediateId, minimal).status()).isEqualTo(400);
        assertThat(replaceEvent(scheduledId, minimal).status()).isEqualTo(200);

        assertThat(center.region.events.get(scheduledId).getIsCancelled()).isTrue();
    }

    @Test
    void countsTheOpenEndedBoundFromTheFirstRevisionThatSheds() {
        String eventId = createEvent(START, 0);
        center.advanceMinutes(9 * 60);

        for (int kilowatts : new int[] {500, 300}) {
            replaceEvent(
                    eventId, createEventDocument(programId, START, kilowatts).put("duration", "P9999Y"));

            EventSpec spec = center.awaitEvent(eventId, event -> event.getTargetWatts() == kilowatts * 1000L);
            assertThat(spec.getEndMillis())
                    .isEqualTo(START.plusSeconds(17 * 3600).toEpochMilli());
            center.advanceMinutes(60);
        }
    }

    @Test
    void refusesAnUnpairedSurrogate() {
        Response response = center.sendRequest("POST", "/programs", "{\"programName\": \"a\\ud83d\"}");

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body().get("detail").asText()).contains("surrogate");
    }

    @Test
    void guardsLaterStepsAndStoresNothingThatItRefuses() {
        String eventId = createEvent(NOW, 500);
        JsonNode stored = center.sendGet("/events").body();

        assertThat(center.sendRequest("POST", "/events", createEventDocument(programId, NOW, 500, 9000))
                        .status())
                .isEqualTo(409);
        assertThat(replaceEvent(eventId, createEventDocument(programId, NOW, 500, 9000))
                        .status())
                .isEqualTo(409);
        assertThat(replaceEvent(eventId, createEventDocument(programId, NOW, -500))
                        .status())
                .isEqualTo(400);
        for (Object document : List.of(
                "[]",
                "{",
                "null",
                createCancelDocument(programId),
                createEventDocument("absent", NOW, 1),
                createEventDocument(programId, START.minusSeconds(600), 1))) {
            assertThat(center.sendRequest("POST", "/events", document).status())
                    .as("%s", document)
                    .isEqualTo(400);
        }
        assertThat(center.sendRequest("DELETE", "/programs/" + programId, "").status())
                .isEqualTo(409);
        assertThat(center.sendRequest("POST", "/programs", "{\"programName\": \"emergency\"}")
                        .status())
                .isEqualTo(409);
        assertThat(center.sendGet("/events").body()).isEqualTo(stored);

        programId = center.createProgram("negative");
        center.awaitEvent(createEvent(NOW, -9000), spec -> spec.getTargetWatts() == 9_000_000);
    }

    @Test
    void createsOneEventPerIdempotencyKeyAndListsInPagesOfFifty() {
        for (int number = 0; number < 53; number++) {
            center.sendRequest(
                            "POST",
                            "/events",
                            createEventDocument(programId, NOW, 1),
                            "Idempotency-Key",
                            "key-" + number % 51)
                    .getId();
        }

        assertThat(center.sendGet("/events?programID=" + programId).body()).hasSize(50);
        assertThat(center.sendGet("/events?skip=50&active=true").body()).hasSize(1);
        assertThat(center.sendGet("/events?limit=51").status()).isEqualTo(400);
        center.advanceMinutes(10);
        assertThat(center.sendGet("/events?active=true").body()).isEmpty();
    }

    @Test
    void servesEachResultVersionAsAReportThatNobodyCanChange() {
        String eventId = createEvent(NOW, 500);
        center.publishResult(eventId, ResultStage.PROVISIONAL, 80_000);
        center.publishResult(eventId, ResultStage.FINAL, 83_500);

        JsonNode reports = center.sendGet("/reports?eventID=" + eventId).body();

        assertThat(reports.findValuesAsText("reportName")).containsExactly(eventId + "-v1", eventId + "-v2");
        assertThat(reports.at("/1/resources/0/intervals/0/payloads/0").toString())
                .isEqualTo("{\"type\":\"DELTA_USAGE\",\"values\":[-83.5]}");
        assertThat(center.sendGet("/reports/" + eventId + "-v1").body()).isEqualTo(reports.get(0));
        assertThat(center.sendRequest("DELETE", "/reports/" + eventId + "-v1", "")
                        .status())
                .isEqualTo(403);
        assertThat(center.sendRequest("POST", "/reports", reports.get(0)).status())
                .isEqualTo(400);
    }

    @Test
    void reportsThePeriodOfALostEventInsteadOfTheTimeOfTheRebuild() {
        String eventId = createEvent(NOW, 500);
        var verified = new TestCenter.RegionalWindow(START, START.plusSeconds(600), null);
        var lost = new TestCenter.RegionalWindow(
                START.plusSeconds(86_400), START.plusSeconds(86_400), new LostPeriod(START, START.plusSeconds(600)));
        center.publishResult(eventId, ResultStage.PROVISIONAL, 80_000, List.of(lost, verified));
        center.publishResult(eventId, ResultStage.FINAL, 0, List.of(lost));

        JsonNode reports = center.sendGet("/reports?eventID=" + eventId).body();

        assertThat(reports.findValuesAsText("start")).containsExactly(START.toString(), START.toString());
        assertThat(reports.findValuesAsText("duration")).containsExactly("PT10M", "PT0S");
    }

    @Test
    void exchangesClientCredentialsForATokenThatExpiresAndCanBeRevoked() {
        TokenDetails secret = center.services
                .tokens()
                .issueToken(new Caller("admin", "issue"), new TokenRequest("iso", Role.DISPATCHER, null));
        String form = "grant_type=client_credentials&client_id=iso&client_secret=" + secret.token();
        String basic = "Basic " + Base64.getEncoder().encodeToString(("iso:" + secret.token()).getBytes(UTF_8));
        assertThat(requestToken(form + "x").status()).isEqualTo(401);
        assertThat(requestToken(form.replace("=iso", "=other")).status()).isEqualTo(401);
        assertThat(requestToken(form + "&client_id=iso").body().get("error").asText())
                .isEqualTo("invalid_request");
        assertThat(requestToken("grant_type=password").body().get("error").asText())
                .isEqualTo("unsupported_grant_type");

        Response reader = requestToken(form + "&scope=read_all");
        Response writer =
                center.sendRequest("POST", "/auth/token", "grant_type=client_credentials", "Authorization", basic);
        assertThat(deleteAbsentEvent(reader)).isEqualTo(403);
        assertThat(deleteAbsentEvent(writer)).isEqualTo(404);

        center.advanceMinutes(60);
        assertThat(deleteAbsentEvent(writer)).isEqualTo(401);
        Response renewed = requestToken(form);
        center.services.tokens().revokeToken(new Caller("admin", "revoke"), "initial", secret.tokenId());
        assertThat(deleteAbsentEvent(renewed)).isEqualTo(401);
    }

    /** Indentation is quadratic in the depth. */
    @Test
    void servesADeeplyNestedDocumentAtItsOwnSize() {
        String point = "{\"x\":1,\"y\":1,\"note\":" + "{\"a\":".repeat(900) + "1" + "}".repeat(901);
        String program =
                "{\"programName\":\"nested\",\"attributes\":[{\"type\":\"CURVE\",\"values\":[" + point + "]}]}";
        String nestedId = center.sendRequest("POST", "/programs", program).getId();

        for (String path : List.of("/programs", "/programs/" + nestedId)) {
            assertThat(center.sendGet(path).byteCount()).isBetween(program.length(), 2 * program.length());
        }
    }

    private Response requestToken(String form) {
        return center.sendRequest("POST", "/auth/token", form, "Content-Type", Forms.MEDIA_TYPE);
    }

    private int deleteAbsentEvent(Response token) {
        String authorization = "Bearer " + token.body().get("access_token").asText();
        return center.sendRequest("DELETE", "/events/absent", "", "Authorization", authorization)
                .status();
    }

    private String createEvent(Object start, double... kilowatts) {
        return center.sendRequest("POST", "/events", createEventDocument(programId, start, kilowatts))
                .getId();
    }

    private Response replaceEvent(String eventId, JsonNode document) {
        return center.sendUntilDelivered("PUT", "/events/" + eventId, document);
    }
}

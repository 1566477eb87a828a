package io.gridshed.connector.vtn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.connector.api.FakeDevice;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.openadr.Times;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Acts as a VEN over HTTPS on loopback. Region time is simulated. */
class VtnAdapterTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;

    private final AtomicLong nowMillis = new AtomicLong(ORIGIN_MILLIS);
    private final FakeCellLink link = new FakeCellLink(nowMillis::get);
    private final FakeDevice device = enrollDevice("d0", "");
    private final ObjectNode settings = Mappers.JSON.createObjectNode();

    @TempDir
    private Path directory;

    private VtnAdapter adapter;
    private HttpClient client;
    private String token = "";

    @BeforeEach
    void startAdapter() throws Exception {
        HeldCertificate certificate = new HeldCertificate.Builder()
                .addSubjectAlternativeName("127.0.0.1")
                .build();
        Path certificateFile = Files.writeString(directory.resolve("certificate.pem"), certificate.certificatePem());
        var files = new AdapterContext.CredentialFiles(
                certificateFile,
                certificateFile,
                Files.writeString(directory.resolve("key.pem"), certificate.privateKeyPkcs8Pem()),
                Files.writeString(directory.resolve("secret"), "secret-1\n"));
        adapter = (VtnAdapter) new VtnAdapter.Provider()
                .startAdapter(new AdapterContext(
                        "acme",
                        "north",
                        /* regionCellCount= */ 1,
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        300,
                        settings,
                        files,
                        directory,
                        link,
                        new SimpleMeterRegistry()));
        client = HttpClient.newBuilder()
                .sslContext(KeyFiles.createClientContext(certificateFile))
                .build();
        token = sendRequest(
                        "POST",
                        "/auth/token",
                        "grant_type=client_credentials&client_id=acme&client_secret=secret-1",
                        200)
                .path("access_token")
                .asText();
    }

    @AfterEach
    void stopAdapter() {
        client.shutdownNow();
        adapter.close();
    }

    @ParameterizedTest
    @CsvSource({"MISSING,DIRECT_READ", "BAD,DIRECT_READ", "OK,ESTIMATED"})
    void neitherConfirmsNorEndsAnOptOutWithAnUnmeasuredState(String quality, String readingType) throws Exception {
        curtailDevice(device, 2, 600);
        listCurtailments();
        postQualifiedState("RUNNING_CURTAILED", 1, quality, readingType);
        assertThat(device.confirmedDirectives).isEmpty();

        releaseDevice(device, 3);
        listCurtailments();
        nowMillis.addAndGet(200_000);
        postQualifiedState("RUNNING_OPTED_OUT", 190, quality, readingType);
        postQualifiedState("NORMAL", 195, quality, readingType);
        assertThat(device.isOptedOut).isTrue();
        assertThat(device.confirmedDirectives).isEmpty();

        postQualifiedState("NORMAL", 200, "OK", "DIRECT_READ");
        assertThat(device.isOptedOut).isFalse();
    }

    @Test
    void servesAnEventWithAnAbsoluteEndAndDeletesItAtTheRelease() throws Exception {
        curtailDevice(device, 2, 630);
        JsonNode event = listCurtailments().getFirst();

        assertThat(event.path("targets")).extracting(JsonNode::asText).containsExactly("device:d0");
        assertThat(event.at("/intervals/0/payloads/1")).hasToString("{\"type\":\"SETPOINT_OFFSET\",\"values\":[20]}");
        Instant start = Instant.parse(event.at("/intervalPeriod/start").asText());
        assertThat(start.toEpochMilli()).isLessThan(ORIGIN_MILLIS);
        assertThat(Times.addDuration(
                        start.toEpochMilli(),
                        event.at("/intervalPeriod/duration").asText()))
                .isEqualTo(ORIGIN_MILLIS + 600_000);

        releaseDevice(device, 3);
        assertThat(listCurtailments()).isEmpty();
        sendRequest("GET", "/events/" + event.path("id").asText(), "", 404);
    }

    @Test
    void listsEachResourceOnceInPagesOf50() throws Exception {
        IntStream.range(0, 60).forEach(index -> enrollDevice("paged-" + index, ""));

        List<JsonNode> pages =
                List.of(sendRequest("GET", "/resources", "", 200), sendRequest("GET", "/resources?skip=50", "", 200));

        assertThat(pages.getFirst()).hasSize(50);
        assertThat(pages.stream()
                        .flatMap(Streams::stream)
                        .map(resource -> resource.path("resourceName").asText()))
                .doesNotHaveDuplicates()
                .filteredOn(name -> name.startsWith("paged-"))
                .hasSize(60);
    }

    @Test
    void neitherServesNorCancelsACurtailmentWithoutTheCell() throws Exception {
        curtailDevice(device, 2, 600);
        link.setAvailable(false);

        assertThat(sendRequest("GET", "/events", "", 503).path("detail").asText())
                .contains("has not confirmed");
    }

    @Test
    void targetsAGroupOnlyWhileEveryMemberIsCurtailed() throws Exception {
        FakeDevice second = enrollDevice("d2", "g");
        curtailDevice(enrollDevice("d1", "g"), 2, 600);
        assertThat(listCurtailments()).isEmpty();

        curtailDevice(second, 2, 600);
        assertThat(listCurtailments().getFirst().path("targets"))
                .extracting(JsonNode::asText)
                .containsExactly("group:g");
        assertThat(sendRequest("GET", "/resources?targets=group:g&skip=1", "", 200)
                        .findValuesAsText("resourceName"))
                .containsExactly("d2");
    }

    @Test
    void confirmsOnlyWithAStateFromAfterThePoll() throws Exception {
        curtailDevice(device, 2, 600);
        listCurtailments();
        postState("RUNNING_NORMAL", 1);
        postState("RUNNING_HEIGHTENED", 1);
        assertThat(device.confirmedDirectives).isEmpty();
        postState("IDLE_CURTAILED", 2);

        nowMillis.addAndGet(60_000);
        releaseDevice(device, 3);
        postState("RUNNING_NORMAL", 50);
        listCurtailments();
        postState("RUNNING_NORMAL", 55);
        assertThat(device.confirmedDirectives)
                .extracting(directive -> directive.sequenceNumber().index())
                .containsExactly(2L);

        postState("RUNNING_OPTED_OUT", 61);
        postState("RUNNING_NORMAL", 56);
        assertThat(device.confirmedDirectives.getLast().isCurtailment()).isFalse();
        assertThat(device.isOptedOut).isTrue();
    }

    @Test
    void targetsNoGroupWithAMemberThatHasLeft() throws Exception {
        FakeDevice member = enrollDevice("d1", "g");
        curtailDevice(member, 2, 600);
        assertThat(listCurtailments()).hasSize(1);

        link.enrollDevice(createProfile("d2", "g", false, ORIGIN_MILLIS), "");

        assertThat(listCurtailments()).isEmpty();
        assertThat(sendRequest("GET", "/resources", "", 200).findValuesAsText("resourceName"))
                .containsExactly("d0", "d1");
        postState("d1", "RUNNING_CURTAILED", 1);
        assertThat(member.confirmedDirectives).isEmpty();
        await().until(() -> member.exclusion.contains("1 of the 2 members"));
    }

    @Test
    void omitsADepartedResourceFromTheReportResponse() throws Exception {
        FakeDevice departed = link.enrollDevice(createProfile("d1", "", false, ORIGIN_MILLIS), "");
        departed.setDirective(Directive.createRelease(new SequenceNumber(1, 3), ""));
        listCurtailments();
        String report =
                formatReport(formatState("d0", "RUNNING_OPTED_OUT", 1), formatState("d1", "RUNNING_OPTED_OUT", 1));

        assertThat(sendRequest("POST", "/reports", report, 201).findValuesAsText("resourceName"))
                .containsExactly("d0");
        assertThat(departed.confirmedDirectives).singleElement().matches(directive -> !directive.isCurtailment());
    }

    @Test
    void takesNoNormalStateBeforeAScheduledStartForARelease() throws Exception {
        device.setDirective(createCurtailment(2, ComfortLimit.APPLIANCE_DEFAULT, ORIGIN_MILLIS + 100_000, 600));
        listCurtailments();
        releaseDevice(device, 3);
        // The VEN may miss this answer.
        listCurtailments();

        nowMillis.addAndGet(200_000);
        postState("RUNNING_NORMAL", 5);
        postState("RUNNING_NORMAL", 159);
        assertThat(device.confirmedDirectives).isEmpty();

        postState("RUNNING_NORMAL", 160);
        assertThat(device.confirmedDirectives).singleElement().matches(directive -> !directive.isCurtailment());
    }

    @Test
    void takesNoNormalStateForTheReleaseOfACurtailmentThatAnEarlierProcessServed() throws Exception {
        stopAdapter();
        releaseDevice(device, 3);
        startAdapter();
        listCurtailments();

        nowMillis.addAndGet(200_000);
        postState("RUNNING_NORMAL", 200);

        assertThat(device.confirmedDirectives).isEmpty();
    }

    @Test
    void countsACurtailmentAcrossRenewalsUntilTheVenReportsItsEnd() throws Exception {
        curtailDevice(device, 2, 600);
        listCurtailments();
        postState("RUNNING_CURTAILED", 1);
        nowMillis.addAndGet(180_000);
        curtailDevice(device, 3, 780);
        listCurtailments();

        nowMillis.addAndGet(500_000);
        assertThat(device.findRunningCurtailment()).isPresent();

        postState("RUNNING_NORMAL", 680);
        listCurtailments();
        assertThat(device.findRunningCurtailment()).isEmpty();
    }

    @Test
    void keepsADeviceReachableAcrossARestartWithoutANewState() throws Exception {
        stopAdapter();
        device.earlierContactMillis = ORIGIN_MILLIS - 30_000;
        startAdapter();

        listCurtailments();

        await().until(() -> device.isReachable);
    }

    @Test
    void answersNothingBeforeItHasEveryDevice() throws Exception {
        stopAdapter();
        link.hasListedEnrollments = false;
        startAdapter();

        sendRequest("GET", "/events", "", 503);
        sendRequest("POST", "/reports", formatReport(formatUsage("unlisted", -600, "PT5M", "1")), 503);
    }

    @Test
    void acceptsAnOptOutOnlyOnceItIsDurable() throws Exception {
        link.setAvailable(false);

        sendRequest("POST", "/reports", formatReport(formatState("d0", "RUNNING_OPTED_OUT", 0)), 503);
    }

    @Test
    void servesAComfortLimitOnlyToAVendorThatEnforcesIt() throws Exception {
        FakeDevice limited = link.enrollDevice(createProfile("d1", "", true, 0), "");
        limited.setDirective(createCurtailment(2, new ComfortLimit(0, 280), 0, 600));
        assertThat(listCurtailments()).isEmpty();
        await().until(() -> limited.exclusion.contains("enforces_comfort_limits"));

        stopAdapter();
        settings.put("enforces_comfort_limits", true);
        startAdapter();

        assertThat(listCurtailments().getFirst().at("/intervals/0/payloads/2"))
                .hasToString("{\"type\":\"COMFORT_LIMIT\",\"values\":[0,280]}");
    }

    @ParameterizedTest
    @CsvSource({"OK,DIRECT_READ,1", "MISSING,DIRECT_READ,0", "BAD,SUMMED,0", "ESTIMATED,SUMMED,0", "OK,FORECAST,0"})
    void storesOnlyMeasuredUsage(String quality, String readingType, int expectedCount) throws Exception {
        String report = """
                {"eventID": "telemetry", "clientName": "acme",
                 "payloadDescriptors": [{"payloadType": "USAGE", "readingType": "%s"}],
                 "resources": [{"resourceName": "d0", "intervalPeriod": {"start": "%s", "duration": "PT5M"}, "intervals": [
                   {"id": 0, "payloads": [{"type": "USAGE", "values": [0]}, {"type": "DATA_QUALITY", "values": ["%s"]}]}]}]}""".formatted(readingType, formatTime(-300), quality);

        sendRequest("POST", "/reports", report, 201);

        assertThat(device.readings).hasSize(expectedCount);
        assertThat(device.powerWatts != null).isEqualTo(expectedCount > 0);
    }

    @Test
    void storesUsageOfItsOwnResourcesOnly() throws Exception {
        String report =
                formatReport(formatUsage("d0", -600, "PT5M", "0.25"), formatUsage("foreign", -600, "PT5M", "0.25"));

        assertThat(sendRequest("POST", "/reports", report, 201).findValuesAsText("resourceName"))
                .containsExactly("d0");
        assertThat(device.readings).extracting(Reading::energyWattHours).containsExactly(100, 250);
        assertThat(device.readings.getLast().intervalStartMillis()).isEqualTo(ORIGIN_MILLIS - 300_000);
        assertThat(device.powerWatts).isEqualTo(3000);
        link.setAvailable(false);
        sendRequest("POST", "/reports", report, 503);
    }

    @ParameterizedTest
    @CsvSource({"-601, PT5M, 1", "-1800, PT15M, 1", "-300, PT5M, 1", "-600, PT5M, true", "-600, PT5M, 1e30"})
    void refusesAWholeReportWithOneInvalidInterval(int startSeconds, String duration, String value) throws Exception {
        String report =
                formatReport(formatUsage("d0", -1200, "PT5M", "1"), formatUsage("d0", startSeconds, duration, value));

        assertThat(sendRequest("POST", "/reports", report, 400).path("detail").asText())
                .contains("resourceName='d0'");
        assertThat(device.readings).isEmpty();
    }

    @Test
    @Timeout(25)
    void servesANewConnectionBesideMoreIdleOnesThanItsLimit() throws Exception {
        try (Closer sockets = Closer.create()) {
            for (int i = 0; i < 160; i++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), adapter.getPort()));
            }
            client.shutdownNow();
            client = HttpClient.newBuilder().sslContext(client.sslContext()).build();

            assertThat(listCurtailments()).isEmpty();
        }
    }

    @Test
    void refusesInvalidRequests() throws Exception {
        sendRequest("POST", "/reports", "{", 400);
        sendRequest("POST", "/reports", "", 400);
        sendRequest("POST", "/events", "{}", 405);
        sendRequest("GET", "/events?limit=51", "", 400);
        sendRequest("POST", "/auth/token", "grant_type=client_credentials&client_id=acme&client_secret=secret-2", 401);
        token = "9" + token;
        sendRequest("GET", "/events", "", 401);
    }

    private FakeDevice enrollDevice(String deviceId, String vendorGroup) {
        return link.enrollDevice(createProfile(deviceId, vendorGroup, false, 0), "");
    }

    private static DeviceProfile createProfile(
            String deviceId, String vendorGroup, boolean hasComfortLimit, long departureMillis) {
        return new DeviceProfile(
                deviceId,
                "north",
                DeviceType.THERMOSTAT,
                3000,
                MeteringKind.RUNTIME,
                900,
                vendorGroup,
                0,
                hasComfortLimit,
                departureMillis,
                departureMillis);
    }

    private static void curtailDevice(FakeDevice target, long logIndex, int leaseSeconds) {
        target.setDirective(createCurtailment(logIndex, ComfortLimit.APPLIANCE_DEFAULT, 0, leaseSeconds));
    }

    private static Directive createCurtailment(long logIndex, ComfortLimit limit, long startMillis, int leaseSeconds) {
        return new Directive(
                new SequenceNumber(1, logIndex),
                "E1",
                new Action.SetpointOffset(20),
                limit,
                startMillis,
                ORIGIN_MILLIS + 1000L * leaseSeconds);
    }

    private static void releaseDevice(FakeDevice target, long logIndex) {
        target.setDirective(Directive.createRelease(new SequenceNumber(1, logIndex), "E1"));
    }

    private List<JsonNode> listCurtailments() throws Exception {
        return Streams.stream(sendRequest("GET", "/events", "", 200))
                .filter(event -> event.has("intervals"))
                .toList();
    }

    private void postState(String state, int timeSeconds) throws Exception {
        postState("d0", state, timeSeconds);
    }

    private void postState(String resourceName, String state, int timeSeconds) throws Exception {
        sendRequest("POST", "/reports", formatReport(formatState(resourceName, state, timeSeconds)), 201);
    }

    private void postQualifiedState(String state, int timeSeconds, String quality, String readingType)
            throws Exception {
        String report = """
                {"eventID": "telemetry", "clientName": "acme",
                 "payloadDescriptors": [{"payloadType": "OPERATING_STATE", "readingType": "%s"}],
                 "resources": [{"resourceName": "d0", "intervals": [{"id": 0, "intervalPeriod": {"start": "%s"}, "payloads": [
                   {"type": "OPERATING_STATE", "values": ["%s"]}, {"type": "DATA_QUALITY", "values": ["%s"]}]}]}]}""".formatted(readingType, formatTime(timeSeconds), state, quality);
        sendRequest("POST", "/reports", report, 201);
    }

    private static String formatState(String resourceName, String state, int timeSeconds) {
        return """
                {"resourceName": "%s", "intervals": [{"id": 0, "intervalPeriod": {"start": "%s"},
                  "payloads": [{"type": "OPERATING_STATE", "values": ["%s"]}]}]}""".formatted(resourceName, formatTime(timeSeconds), state);
    }

    private static String formatUsage(String resourceName, int startSeconds, String duration, String secondValue) {
        return """
                {"resourceName": "%s", "intervalPeriod": {"start": "%s", "duration": "%s"}, "intervals": [
                  {"id": 0, "payloads": [{"type": "USAGE", "values": [0.1]}]},
                  {"id": 1, "payloads": [{"type": "USAGE", "values": [%s]}]}]}""".formatted(resourceName, formatTime(startSeconds), duration, secondValue);
    }

    private static String formatReport(String... resources) {
        return "{\"eventID\": \"telemetry\", \"clientName\": \"acme\", \"resources\": [" + String.join(",", resources)
                + "]}";
    }

    private static String formatTime(int seconds) {
        return Instant.ofEpochMilli(ORIGIN_MILLIS + 1000L * seconds).toString();
    }

    private JsonNode sendRequest(String method, String path, String body, int expectedStatusCode) throws Exception {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(
                                URI.create("https://127.0.0.1:" + adapter.getPort() + OpenAdrJson.BASE_PATH + path))
                        .header("Authorization", "Bearer " + token)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatusCode);
        return Mappers.JSON.readTree(response.body());
    }
}

package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.AmendPreview;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.plan.EventPlan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's requests to a center with two regions. They are YAML, in which {@code @N} is N minutes after the test's start. */
class AmendGuardTest {
    private static final String EVENT_ID = "E1";
    private static final String LIMITED_EVENT = "target_mw: 1, end: @60, max_ramp_mw_per_minute: 0.05";

    private TestCenter center;
    private int requestCount;

    @BeforeEach
    void startCenter(@TempDir Path directory) throws IOException {
        center = new TestCenter(directory, "client_name: gridshed", 2);
        List.of(center.region, center.secondRegion)
                .forEach(region -> region.editQuotedPlan = AmendGuardTest::planReturn);
    }

    @AfterEach
    void stopCenter() throws IOException {
        center.close();
    }

    @Test
    void guardsStepsThatWouldStartAShedAtOnce() throws IOException {
        createEvent(
                "steps: [{start: @60, target_mw: 1}, {start: @70, target_mw: 0}, {start: @100, target_mw: 1}], end: @120");
        String pastSteps = "steps: [{start: @-60, target_mw: 1}]";
        assertThatThrownBy(() -> amendEvent(pastSteps)).hasMessageContaining("in the past");

        center.advanceMinutes(80);

        assertThatThrownBy(() -> amendEvent(pastSteps)).hasMessageContaining("in the past");
        assertAcknowledged(
                "steps: [{start: @60, target_mw: 1}, {start: @70, target_mw: 0}, {start: @80, target_mw: 1}]");
        assertAcknowledged(pastSteps);
    }

    @Test
    void guardsTheReturnOnlyForAnAmendThatCanRaiseIt() throws IOException {
        createEvent(LIMITED_EVENT);

        assertThatThrownBy(() -> amendEvent("restore_window_s: 0")).hasMessageContaining("cannot be met");
        assertThatThrownBy(() -> amendEvent("target_mw: 2")).hasMessageContaining("cannot be met");
        assertAcknowledged("restore_window_s: 0, confirm: true");
        assertAcknowledged("target_mw: 0.9, end: @50, scope: {device_types: [battery]}");
    }

    @Test
    void guardsTheReturnOfAnEventThatMovesOrWidensToAnotherRegion() throws IOException {
        createEvent(LIMITED_EVENT + ", scope: {regions: [north]}");
        center.secondRegion.editQuotedPlan =
                (_, plan) -> plan.getReturnForecastBuilder().setRampWattsPerMinute(1_000_000);

        assertThatThrownBy(() -> amendEvent("scope: {regions: [south]}")).hasMessageContaining("cannot be met");
        assertThatThrownBy(() -> amendEvent("scope: {}")).hasMessageContaining("cannot be met");
    }

    @Test
    void takesAFeederOfTheEventsSubstationAsANarrowerScope() throws IOException {
        center.services
                .importer()
                .importDevices(
                        new FileUpload(
                                new FileUpload.Options(
                                        createCaller(), "devices.csv", false, ColumnMapping.EMPTY, null, List.of()),
                                new ByteArrayInputStream("""
                device_id,region,device_type,rated_kw,substation,feeder
                d1,north,battery,5,S1,F1
                d2,north,battery,5,S1,F2
                d3,north,battery,5,S2,F2
                """.getBytes(UTF_8))),
                        OutputStream.nullOutputStream());
        createEvent(LIMITED_EVENT + ", scope: {substations: [S1]}, restore_window_s: 0, confirm: true");

        assertThatThrownBy(() -> amendEvent("scope: {feeders: [F2]}")).hasMessageContaining("cannot be met");
        assertAcknowledged("scope: {feeders: [F1]}");
    }

    @Test
    void shortensTheWindowForALooserLimit() throws IOException {
        createEvent(LIMITED_EVENT);
        assertThat(getStatus().event().restoreWindowS()).isEqualTo(1200);

        assertAcknowledged("max_ramp_mw_per_minute: 100");

        assertThat(getStatus().event().restoreWindowS()).isEqualTo(360);
    }

    @Test
    void keepsTheRateOfAnEarlyReturnWhileARegionIsCutOff() throws IOException {
        createEvent("target_mw: 1, end: @60, max_rebound_mw: 1, restore_window_s: 7200");
        center.secondRegion.setCutOff(true);

        assertThat(amendEvent("max_rebound_mw: 100").outcome()).isEqualTo(Outcome.PENDING);

        EventSpec spec = center.awaitEvent(EVENT_ID, delivered -> delivered.getRevision() == 2);
        assertThat(spec.getReturnLimits().getMinWindowMillis()).isEqualTo(360_000);
        assertThat(spec.getRestoreWindowMillis()).isEqualTo(7_200_000);
    }

    @Test
    void guardsTheTargetByTheCapacityThatHoldsToTheEnd() {
        List.of(center.region, center.secondRegion)
                .forEach(region -> region.editQuotedPlan = (_, plan) -> plan.setSustainedCapacityWatts(100_000));

        assertThatThrownBy(() -> createEvent("target_mw: 0.5, end: @60")).hasMessageContaining("capacity of 0.200 MW");
    }

    @Test
    void reportsAPendingIncreaseAsAShortfallAndNamesTheRegionForAPendingCancel() throws IOException {
        createEvent("target_mw: 1, end: @60");
        center.secondRegion.setCutOff(true);

        center.secondRegion.isEventStatusFailing = true;
        center.secondRegion.isStatusFailing = true;
        amendEvent("target_mw: 1.6");
        assertThat(getStatus().shortfallMw()).isEqualTo(0.3);

        assertThat(center.services
                        .events()
                        .cancelEvent(createCaller(), EVENT_ID, CancelRequest.DEFAULT)
                        .detail())
                .contains("follows the whole schedule", "--site south", "https://");
    }

    @Test
    void omitsARegionThatHasLeftTheScopeFromTheMeasuredOnes() throws IOException {
        createEvent("target_mw: 1, end: @60");

        assertAcknowledged("scope: {regions: [north]}");

        assertThat(getStatus().unmeasuredRegions()).containsExactly("north");
    }

    @Test
    void previewsTheShareThatACutOffRegionKeepsAsAShortfall(@TempDir Path directory) throws IOException {
        center.close();
        center = new TestCenter(directory, "client_name: gridshed", 2, "threshold_mw: 1");
        createEvent("target_mw: 1, end: @60");
        String fields = "scope: {regions: [north]}";
        AmendRequest request = parseRequest(fields, AmendRequest.class);
        assertThat(center.services
                        .events()
                        .previewAmend(EVENT_ID, request)
                        .event()
                        .sharesMw())
                .containsEntry("north", 1.0);
        center.secondRegion.setCutOff(true);
        center.secondRegion.isEventStatusFailing = true;

        AmendPreview preview = center.services.events().previewAmend(EVENT_ID, request);

        assertThat(preview.event().sharesMw()).containsEntry("north", 0.5);
        assertThat(preview.shortfallMw()).isEqualTo(0.5);
        amendEvent(fields);
        assertThat(getStatus().event().sharesMw()).isEqualTo(preview.event().sharesMw());
        assertThat(getStatus().shortfallMw()).isEqualTo(preview.shortfallMw());
    }

    @Test
    void raisesARebalancedShareAtTheThresholdInALaterRevisionThanTheDecrease(@TempDir Path directory)
            throws IOException {
        center.close();
        center = new TestCenter(directory, "client_name: gridshed", 2, "threshold_mw: 1");
        createEvent("target_mw: 1, end: @60");
        center.secondRegion.capacityWatts = 250_000;

        try (var _ = Reconciler.startReconciler(
                center.context,
                center.context.createTaskRunner(),
                center.replica,
                new CellLinks(center.context, Duration.ofSeconds(60)),
                Duration.ofMillis(50))) {
            EventSpec raised = center.awaitEvent(EVENT_ID, spec -> spec.getTargetWatts() > 500_000);

            EventSpec lowered = center.secondRegion.events.get(EVENT_ID);
            assertThat(lowered.getTargetWatts() + raised.getTargetWatts()).isEqualTo(1_000_000);
            assertThat(raised.getRevision()).isGreaterThan(lowered.getRevision());
        }
    }

    /** The whole share returns evenly over the restore window. */
    private static void planReturn(EventSpec spec, EventPlan.Builder plan) {
        plan.getReturnForecastBuilder()
                .setRampWindowMillis(
                        Math.round(60_000 * spec.getTargetWatts() / ReturnLimitShares.getRampLimitWatts(spec)))
                .setRampWattsPerMinute(
                        60_000 * spec.getTargetWatts() / Math.max(60_000, spec.getRestoreWindowMillis()));
    }

    private void createEvent(String fields) throws IOException {
        center.services
                .events()
                .createEvent(createCaller(), parseRequest("event_id: E1, " + fields, EventRequest.class));
    }

    private void assertAcknowledged(String fields) throws IOException {
        assertThat(amendEvent(fields).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    private OperationResponse amendEvent(String fields) throws IOException {
        return center.services.events().amendEvent(createCaller(), EVENT_ID, parseRequest(fields, AmendRequest.class));
    }

    private EventStatus getStatus() {
        return center.services.events().getEventStatus(EVENT_ID, Integer.MAX_VALUE, Duration.ZERO);
    }

    private Caller createCaller() {
        return new Caller("admin", "request-" + ++requestCount);
    }

    private static <T> T parseRequest(String fields, Class<T> type) throws IOException {
        String text = Pattern.compile("@(-?\\d+)")
                .matcher(fields)
                .replaceAll(match -> "'" + START.plusSeconds(60 * Long.parseLong(match.group(1))) + "'");
        return Mappers.YAML.readValue("{" + text + "}", type);
    }
}

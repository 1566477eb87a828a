package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.results.ResultResponses;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultModelTest {
    /** The window is from 60 to 120 s, and the ramp-out lasts until 240 s. */
    private static final VerificationParameters PARAMETERS = new VerificationParameters(
                    BaselineMethod.CONTROL_GROUP,
                    Instant.ofEpochSecond(60),
                    Instant.ofEpochSecond(120),
                    60,
                    ZoneOffset.UTC,
                    List.of(),
                    List.of(),
                    0,
                    1)
            .withEventFacts(new EventFacts(0, 2, 0, List.of(), List.of()));

    @ParameterizedTest
    @CsvSource({"120, true, false", "120, false, true", "60, true, true"})
    void requiresACurtailedIntervalUnlessItFollowsTheWindowOfALostVersion(
            long startSeconds, boolean isVersionLost, boolean isViolationExpected) {
        List<String> violations = new ArrayList<>();
        var model = new ReferenceModel((_, isKept, describeViolation) -> {
            if (!isKept) {
                violations.add(describeViolation.get());
            }
        });
        List<DeviceReadings> readings = List.of(new DeviceReadings.Builder().buildReadings(0));
        InMemoryResult result = InMemoryResult.computeResult(
                PARAMETERS,
                List.of(Participant.createUnregistered("d0", 0, "thermostat", 0, true)),
                new InMemoryReadings(readings));
        var manifest = new RegionalManifest(
                4,
                "E1",
                "south",
                /* cell= */ null,
                1,
                "",
                ResultStage.PROVISIONAL,
                "",
                Instant.ofEpochSecond(83),
                new RegionalManifest.Cut(1, 1),
                PARAMETERS,
                1,
                "",
                result.summary().computeTotals(),
                List.of(),
                /* intervals= */ null,
                /* lostPeriod= */ null);
        model.results.checkRows(
                manifest, new ResultResponses.Evidence(result.rows(), readings), 83_000_000, 84_000_000);
        if (isVersionLost) {
            model.results.forgetVersions("south");
        }
        model.readings.addUpload(
                new ReadingModel.Key("d0", 1000 * startSeconds), new ReadingModel.Upload(0, 200_000_000, "E1"));

        model.results.checkSettlement(List.of(manifest), 300_000_000);

        assertThat(violations.stream().anyMatch(text -> text.contains("was curtailed throughout")))
                .isEqualTo(isViolationExpected);
    }
}

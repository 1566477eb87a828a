package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurveyCacheTest {
    private static final int DEVICE_COUNT = 50_000;

    @Test
    void postponesTheBackgroundSurveyButNoRequestDuringABurst() {
        var region = new PlannerFixture();
        region.enrollDevices(DEVICE_COUNT, 1);
        region.advanceRound(DEVICE_COUNT);
        EventSpec.Builder spec = region.createSpec("E1", DEVICE_COUNT / 2, 50);
        region.dispatchEvent(spec);
        var surveys = new SurveyCache(region.state, new OverlapIndex(region.state));
        var requestedSurveys = new SurveyCache(region.state, new OverlapIndex(region.state));
        CandidateSurvey survey = surveys.refreshRegionSurvey(region.nowMillis);
        CandidateSurvey requestedSurvey = requestedSurveys.refreshRegionSurvey(region.nowMillis);

        region.deliverSpec(spec.setRevision(2).setIsCancelled(true));

        assertThat(surveys.refreshRegionSurvey(region.nowMillis + 1000)).isSameAs(survey);
        assertThat(requestedSurveys.getSurvey(EventSpec.getDefaultInstance(), region.nowMillis + 1000))
                .isNotSameAs(requestedSurvey);
        assertThat(surveys.refreshRegionSurvey(region.nowMillis + 4000)).isNotSameAs(survey);
    }

    @ParameterizedTest
    @CsvSource({"20, true", "600, false"})
    void keepsTheSurveyOnlyIfFewPeriodsAreRemoved(int removedCount, boolean isSurveyKept) {
        var region = new PlannerFixture();
        region.enrollDevices(DEVICE_COUNT, 1);
        region.advanceRound(DEVICE_COUNT);
        EventSpec.Builder spec = region.createSpec("E1", removedCount, 50).setStartMillis(region.nowMillis + 240_000);
        region.dispatchEvent(spec);
        region.dispatchEvent(spec.setRevision(2).setStartMillis(region.nowMillis + 1_200_000));
        region.advanceRound(DEVICE_COUNT);
        var overlaps = new OverlapIndex(region.state);
        var surveys = new SurveyCache(region.state, overlaps);
        CandidateSurvey survey = surveys.getSurvey(EventSpec.getDefaultInstance(), region.nowMillis);

        region.commitConfirmations();

        assertThat(overlaps.getUnstartedCount()).isEqualTo(removedCount);
        assertThat(surveys.getSurvey(EventSpec.getDefaultInstance(), region.nowMillis)
                        .equals(survey))
                .isEqualTo(isSurveyKept);
    }
}

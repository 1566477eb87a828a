package io.gridshed.core.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.RestrictionKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class SurveyCacheTest {
    private static final int DEVICE_COUNT = 50_000;

    @ParameterizedTest
    @CsvSource({"RESTRICTION_KIND_EXEMPTION, ''", "RESTRICTION_KIND_OPT_OUT, ''", "RESTRICTION_KIND_OPT_OUT, E1"})
    void excludesADeviceRestrictedAfterTheCachedSurveyFromTheDesign(RestrictionKind kind, String restrictedEventId) {
        var region = new PlannerFixture();
        region.enrollDevices(DEVICE_COUNT, 1);
        region.advanceRound(DEVICE_COUNT);
        EventSpec.Builder spec = region.createSpec("E1", DEVICE_COUNT / 2, 50);
        assertThat(region.quoteCapacity(spec)).isNotNull();
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r")
                        .setKind(kind)
                        .setEventId(restrictedEventId)
                        .addDeviceIds("d7")));

        region.dispatchEvent(spec);

        RoaringBitmap excluded = RoaringBitmap.flip(region.getStrata("E1").getCandidates(), 0L, DEVICE_COUNT);
        assertThat(excluded.toArray()).containsExactly(7);
    }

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
}

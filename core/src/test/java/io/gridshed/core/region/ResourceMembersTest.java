package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.core.results.ResourceHomes;
import io.gridshed.core.results.ResourceMembers;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.Participant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceMembersTest {
    private final RegionFixture region = RegionFixture.createRegion(1, 1);

    @Test
    void dividesADeviceBetweenTheHomesInWhichItWasCurtailed() {
        region.deliverEvent(RegionFixture.createSpec("A", 1)
                .setStartMillis(toMillis(0))
                .setEndMillis(toMillis(10))
                .setRestoreWindowMillis(0));
        region.addDevices("A", 0);
        region.advanceTo(toMillis(3));
        region.releaseDevices("A", 0);
        region.confirmStates(0);
        region.enrollDevices(
                List.of(RegionFixture.createDevice(0).setHomeId("second").build()));
        region.advanceTo(toMillis(4));
        region.addDevices("A", 0);
        region.advanceTo(toMillis(100));

        assertThat(listMeters("h0"))
                .extracting(Participant::deviceIndex, Participant::excludedIntervals)
                .containsExactly(tuple(0, List.of(new IntervalRange(4, 10))));
        assertThat(listMeters("second"))
                .extracting(Participant::deviceIndex, Participant::excludedIntervals)
                .containsExactly(tuple(0, List.of(new IntervalRange(0, 4))));
        assertThat(listMeters("h0", "second"))
                .extracting(Participant::deviceIndex, Participant::excludedIntervals)
                .containsExactly(tuple(0, List.of()));
        assertThat(listMeters("other")).isEmpty();
    }

    @Test
    void measuresAMemberOfAFinishedEventIfTheRegionHadNoRound() {
        region.deliverEvent(RegionFixture.createSpec("B", 1)
                .setStartMillis(toMillis(0))
                .setEndMillis(toMillis(10))
                .setRestoreWindowMillis(0));
        region.addDevices("B", 0);
        region.advanceTo(toMillis(20));
        region.deliverEvent(
                RegionFixture.createSpec("A", 1).setStartMillis(toMillis(20)).setEndMillis(toMillis(30)));
        region.advanceTo(toMillis(100));

        assertThat(listMeters("h0").getFirst().excludedIntervals())
                .noneMatch(range -> range.countIntervalsWithin(0, 10) > 0);
    }

    private List<Participant> listMeters(String... homeIds) {
        var homes = new ResourceHomes();
        homes.addHomes(Stream.of(homeIds).map(ResourceHomes::hashHomeId).toList(), List.of());
        return new ResourceMembers(
                        region.getEvent("A"),
                        region.state.getEvents().stream()
                                .filter(event -> !event.getEventId().equals("A"))
                                .toList(),
                        region.state.getRegistry(),
                        region.createParameters("A", BaselineMethod.PJM_4_OF_5, 60),
                        List.of(),
                        _ -> List.of(),
                        homes)
                .listParticipants(0, List.of());
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}

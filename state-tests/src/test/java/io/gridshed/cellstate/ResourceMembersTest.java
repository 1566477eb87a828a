package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.settlement.results.ResourceHomes;
import io.gridshed.settlement.results.ResourceMembers;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.Participant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResourceMembersTest {
    private final CellFixture region = CellFixture.createRegion(1, 1);

    @Test
    void dividesADeviceBetweenTheHomesInWhichItWasCurtailed() {
        runEventWithChangeOfHome();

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
        region.deliverEvent(CellFixture.createSpec("B", 1)
                .setStartMillis(toMillis(0))
                .setEndMillis(toMillis(10))
                .setRestoreWindowMillis(0));
        region.addDevices("B", 0);
        region.advanceTo(toMillis(20));
        region.deliverEvent(
                CellFixture.createSpec("A", 1).setStartMillis(toMillis(20)).setEndMillis(toMillis(30)));
        region.advanceTo(toMillis(100));

        assertThat(listMeters("h0").getFirst().excludedIntervals())
                .noneMatch(range -> range.countIntervalsWithin(0, 10) > 0);
    }

    @Test
    @ExpectedToFail(value = "An excluded interval excludes its whole row", withExceptions = AssertionError.class)
    void countsALongRowThatSpansAChangeOfHomeOnce() {
        runEventWithChangeOfHome();

        assertThat(Stream.of("h0", "second")
                        .mapToDouble(homeId -> listMeters(homeId)
                                .getFirst()
                                .computeShare(0, 10)
                                .computeFraction())
                        .sum())
                .isOne();
    }

    @Test
    @ExpectedToFail(
            value = "Only a selection gives a member's interval to one event",
            withExceptions = AssertionError.class)
    void countsAnUnselectedMemberOnceInOverlappingEvents() {
        for (String eventId : List.of("A", "B")) {
            region.deliverEvent(CellFixture.createSpec(eventId, 1)
                    .setStartMillis(toMillis(0))
                    .setEndMillis(toMillis(10)));
            region.addDevices(eventId);
        }
        region.advanceTo(toMillis(100));

        assertThat(Stream.of("A", "B")
                        .mapToDouble(eventId -> listEventMeters(eventId, "h0")
                                .getFirst()
                                .computeShare(5, 6)
                                .computeFraction())
                        .sum())
                .isLessThanOrEqualTo(1);
    }

    private void runEventWithChangeOfHome() {
        region.deliverEvent(CellFixture.createSpec("A", 1)
                .setStartMillis(toMillis(0))
                .setEndMillis(toMillis(10))
                .setRestoreWindowMillis(0));
        region.addDevices("A", 0);
        region.advanceTo(toMillis(3));
        region.releaseDevices("A", 0);
        region.confirmStates(0);
        region.enrollDevices(
                List.of(CellFixture.createDevice(0).setHomeId("second").build()));
        region.advanceTo(toMillis(4));
        region.addDevices("A", 0);
        region.advanceTo(toMillis(100));
    }

    private List<Participant> listMeters(String... homeIds) {
        return listEventMeters("A", homeIds);
    }

    private List<Participant> listEventMeters(String eventId, String... homeIds) {
        var homes = new ResourceHomes();
        homes.addHomes(Stream.of(homeIds).map(ResourceHomes::hashHomeId).toList(), List.of());
        return new ResourceMembers(
                        region.getEvent(eventId),
                        region.state.getEvents().stream()
                                .filter(event -> !event.getEventId().equals(eventId))
                                .toList(),
                        region.state.getRegistry(),
                        region.createParameters(eventId, BaselineMethod.PJM_4_OF_5, 60),
                        List.of(),
                        _ -> List.of(),
                        homes,
                        (_, _, _) -> null)
                .listParticipants(0, List.of());
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}

package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live state of an event in one region, or in one cell of a region that has several.
 *
 * <p>Such a region has the sums over {@code cells}. Rounds and rebound measurements are not synchronized, so only its cells have them.
 *
 * @param isCancelledLocally whether an operator cancelled it at the region's own API
 * @param measuredMw the shed against the control group, negative during a rebound; absent while it is unknown or out of date
 * @param marginMw the half-width of the 95% confidence interval of {@code measuredMw}
 * @param unobservedMw the part of {@code marginMw} for shed that the meters do not show. It is a bias, and adds up over regions.
 * @param measurementAgeMs the time since {@code measuredMw} was measured
 * @param silentFraction the share of the expected shed that belongs to silent devices, which {@code measuredMw} omits
 * @param capacityMw the most that the region could deliver now
 * @param estimatedMw the part of {@code measuredMw} that is estimated from run time and enrolled ratings, or predicted
 * @param settlingMw the expected further change of {@code measuredMw} from commands that were already sent
 * @param shortfallMw the part of the share that the capacity, or the limit on commanded load, does not cover
 * @param commandedMw the shed that the assigned devices should deliver, whatever they report
 * @param commandLimitMw the limit on {@code commandedMw}
 * @param selectedCount devices that any round has added
 * @param assignedCount devices whose desired state is a curtailment of this event now
 * @param assignedHomeCount the homes of the assigned devices
 * @param confirmedCount assigned devices that have confirmed that state
 * @param curtailedCount selected devices that last reported a curtailment in force
 * @param optedOutCount selected devices that have since opted out
 * @param unconfirmedReleaseCount released devices that have yet to confirm the release, and whose lease may not have expired
 * @param unobservedCount assigned devices and unconfirmed releases whose state is unknown, because both nodes that observe them are down
 * @param unconfirmedLeaseEnd once the event has stopped, until when a device that has not confirmed that can stay curtailed; absent if there is none
 * @param plan absent unless the event runs and its shed is known
 * @param rebound the measurements since the last round
 * @param cell present in the elements of {@code cells}
 * @param cells empty if the region has one cell
 * @param missingCells cells that have a share and gave no state. Unless this is empty, the counts are partial and the measurement is absent.
 */
public record RegionEventStatus(
        String region,
        EventState state,
        boolean isCancelledLocally,
        long revision,
        double shareMw,
        @Nullable Double measuredMw,
        @Nullable Double marginMw,
        @Nullable Double unobservedMw,
        @Nullable Long measurementAgeMs,
        @Nullable Double silentFraction,
        @Nullable Double capacityMw,
        @Nullable Double estimatedMw,
        @Nullable Double settlingMw,
        double shortfallMw,
        @Nullable Double commandedMw,
        @Nullable Double commandLimitMw,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<EventAlarm> alarms,
        long selectedCount,
        long assignedCount,
        long assignedHomeCount,
        long confirmedCount,
        long curtailedCount,
        long optedOutCount,
        long unconfirmedReleaseCount,
        long unobservedCount,
        @Nullable Instant unconfirmedLeaseEnd,
        @Nullable Plan plan,
        @Nullable LoadReturn loadReturn,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<ReboundMeasurement> rebound,
        List<RoundStatus> rounds,
        @Nullable String cell,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RegionEventStatus> cells,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> missingCells) {
    /** Returns the name of the cell that an element of {@link EventStatus#listCellStatuses} describes. */
    @JsonIgnore
    public String getCellName() {
        return requireNonNullElse(cell, region);
    }

    /** Returns this state, which has the name of its cell as the region, as that of a cell of {@code parentRegion}. */
    public RegionEventStatus asCellOf(String parentRegion) {
        return new RegionEventStatus(
                parentRegion,
                state,
                isCancelledLocally,
                revision,
                shareMw,
                measuredMw,
                marginMw,
                unobservedMw,
                measurementAgeMs,
                silentFraction,
                capacityMw,
                estimatedMw,
                settlingMw,
                shortfallMw,
                commandedMw,
                commandLimitMw,
                alarms,
                selectedCount,
                assignedCount,
                assignedHomeCount,
                confirmedCount,
                curtailedCount,
                optedOutCount,
                unconfirmedReleaseCount,
                unobservedCount,
                unconfirmedLeaseEnd,
                plan,
                loadReturn,
                rebound,
                rounds,
                region,
                cells,
                missingCells);
    }
}

package io.gridshed.cli.event;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.EventAlarm;
import io.gridshed.client.operator.EventPreview;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.LoadReturn;
import io.gridshed.client.operator.Plan;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.RoundStatus;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.registry.format.EnumNames;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints previews and event states for a terminal. */
final class EventText {
    private static final DateTimeFormatter LOCAL_TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm z", Locale.ENGLISH);

    private EventText() {}

    static void printPreview(EventPreview preview, PrintWriter out, LocalTimes clusterTimes) {
        LocalTimes times = clusterTimes.selectRegions(
                preview.regions().stream().map(EventPreview.Region::region).toList());
        TextTable.ofFields()
                .addField("Target (MW)", preview.targetMw())
                .addField("Capacity (MW)", preview.capacityMw())
                .addField("UNCERTAIN", preview.capacityCaveat())
                .addField("SHORTFALL (MW)", preview.shortfallMw() > 0 ? preview.shortfallMw() : null)
                .addField("Sustainable until", preview.sustainableUntil())
                .addField("Peak rebound (MW)", findPeakReboundMw(preview.loadReturn()))
                .addField("Return (MW/minute)", findRampMw(preview.loadReturn()))
                .addField("EXCEEDS", listExcesses(preview.loadReturn()))
                .addField("Devices needed", preview.deviceCount())
                .addField("Priority", preview.priority())
                .addField("Ramp-in from", findRampInStart(preview.start(), preview.rampInS()))
                .addField("Start", preview.start())
                .addField("End", preview.end())
                .addField("Hard end", preview.hardEnd())
                .addField("UNREACHABLE", preview.unreachableRegions())
                .addField("  cells", preview.unreachableCells())
                .addField(
                        "Needs --confirm",
                        preview.warnings().stream().map(times::localizeMessage).toList())
                .printTable(out, times);
        out.println();
        var table = new TextTable(
                List.of("REGION", "SHARE_MW", "MW_AT_START", "CANDIDATES", "NEEDED", "LOCAL_HARD_END", "MW_BY_HOUR"));
        for (EventPreview.Region region : preview.regions()) {
            table.addRow(
                    region.region(),
                    region.shareMw(),
                    region.capacityMw(),
                    region.candidateCount(),
                    region.deviceCount(),
                    LOCAL_TIME.format(preview.hardEnd().atZone(region.timeZone())),
                    region.hourlyCapacityMw());
        }
        table.printTable(out, times);
    }

    static void printStatus(EventStatus status, PrintWriter out, LocalTimes times) {
        EventSummary event = status.event();
        Double estimatedMw = status.estimatedMw();
        Long ageMs = status.measurementAgeMs();
        Double silentFraction = status.silentFraction();
        Plan plan = status.plan();
        TextTable.ofFields()
                .addField("Event", event.eventId() + ", revision " + event.revision())
                .addField("Name", event.name())
                .addField("State", event.state())
                .addField("Target (MW)", event.targetMw())
                .addField("Measured (MW)", requireNonNullElse(status.measuredMw(), "unknown"))
                .addField("  PARTIAL, without", status.measuredMw() == null ? null : status.unmeasuredRegions())
                .addField("    only its cells", status.measuredMw() == null ? null : status.unmeasuredCells())
                .addField("  age (s)", ageMs == null ? null : ageMs / 1000)
                .addField(
                        "  silent share (%)",
                        silentFraction == null || silentFraction == 0 ? null : Math.round(100 * silentFraction))
                .addField("  of which estimated", estimatedMw == null || estimatedMw == 0 ? null : estimatedMw)
                .addField("SHORTFALL (MW)", status.shortfallMw() > 0 ? status.shortfallMw() : null)
                .addField("Sustainable until", status.sustainableUntil())
                .addField("Sustainable (MW)", plan == null ? null : plan.capacityMw())
                .addField("Peak rebound (MW)", findPeakReboundMw(status.loadReturn()))
                .addField("Return (MW/minute)", findRampMw(status.loadReturn()))
                .addField(
                        "  both PARTIAL, without",
                        status.loadReturn() == null ? List.of() : status.unreachableRegions())
                .addField("EXCEEDS", listExcesses(status.loadReturn()))
                .addField("Ramp-in from", findRampInStart(event.start(), event.rampInS()))
                .addField("Start", event.start())
                .addField("End", event.end())
                .addField("Hard end", event.hardEnd())
                .addField("PENDING in", status.pendingRegions())
                .addField("UNREACHABLE", status.unreachableRegions())
                .addField("  cells", status.unreachableCells())
                .addField("LEFT OUT", event.leftOutRegions())
                .addField("  cells", event.leftOutCells())
                .printTable(out, times);
        printAlarms(status, out);
        printSteps(event.steps(), out, times);
        out.println();
        var table = new TextTable(List.of(
                "REGION",
                "STATE",
                "SHARE_MW",
                "MEASURED_MW",
                "MARGIN_MW",
                "SETTLING_MW",
                "SELECTED",
                "ASSIGNED",
                "CONFIRMED",
                "CURTAILED",
                "OPTED_OUT",
                "UNCONFIRMED_RELEASES"));
        for (RegionEventStatus region : status.regions()) {
            table.addRow(
                    region.region() + (region.missingCells().isEmpty() ? "" : " (partial)"),
                    region.isCancelledLocally() ? "cancelled locally" : region.state(),
                    region.shareMw(),
                    region.measuredMw(),
                    region.marginMw(),
                    region.settlingMw(),
                    region.selectedCount(),
                    region.assignedCount(),
                    region.confirmedCount(),
                    region.curtailedCount(),
                    region.optedOutCount(),
                    region.unconfirmedReleaseCount());
        }
        status.unreachableRegions().stream()
                .filter(region -> status.regions().stream()
                        .noneMatch(known -> known.region().equals(region)))
                .forEach(region ->
                        table.addRow(region, "unconfirmed", event.sharesMw().get(region)));
        event.sharesMw().forEach((region, shareMw) -> {
            boolean hasAnswered = !status.unreachableRegions().contains(region);
            if (hasAnswered
                    && status.regions().stream()
                            .noneMatch(known -> known.region().equals(region))) {
                table.addRow(region, "no record", shareMw);
            }
        });
        table.printTable(out, times);
        status.regions().stream()
                .filter(region -> region.unobservedCount() > 0)
                .forEach(region -> out.printf(
                        "%s: the state of %d devices is unknown, because the nodes that observe them are down.%n",
                        region.region(), region.unobservedCount()));
    }

    static void printRounds(EventStatus status, PrintWriter out, LocalTimes times) {
        out.println();
        var table = new TextTable(
                List.of("REGION", "ROUND", "TIME", "TARGET_MW", "MEASURED_MW", "MARGIN_MW", "ADDED", "RELEASED"));
        for (RegionEventStatus region : status.listCellStatuses()) {
            for (RoundStatus round : region.rounds()) {
                table.addRow(
                        region.cell() == null ? region.region() : region.region() + "/" + region.cell(),
                        round.round(),
                        round.time(),
                        round.targetMw(),
                        round.measuredMw(),
                        round.marginMw(),
                        round.addedCount(),
                        round.releasedCount());
            }
        }
        table.printTable(out, times);
    }

    private static @Nullable Double findPeakReboundMw(@Nullable LoadReturn loadReturn) {
        return loadReturn == null ? null : loadReturn.peakReboundMw();
    }

    private static @Nullable Double findRampMw(@Nullable LoadReturn loadReturn) {
        return loadReturn == null ? null : loadReturn.rampMwPerMinute();
    }

    private static List<String> listExcesses(@Nullable LoadReturn loadReturn) {
        Map<String, Double> excessesMw = new LinkedHashMap<>();
        if (loadReturn != null) {
            excessesMw.put("the rebound limit", loadReturn.reboundExcessMw());
            excessesMw.put("the ramp limit", loadReturn.rampExcessMwPerMinute());
            excessesMw.put("the ramp limit if all leases expire", loadReturn.leaseExcessMwPerMinute());
            loadReturn
                    .feederExcessMw()
                    .forEach((feeder, excessMw) -> excessesMw.put("the limit of feeder " + feeder, excessMw));
        }
        return excessesMw.entrySet().stream()
                .filter(excess -> excess.getValue() > 0)
                .map(excess -> String.format(Locale.ROOT, "%s by %.3f MW", excess.getKey(), excess.getValue()))
                .toList();
    }

    private static void printSteps(@Nullable List<TargetStep> steps, PrintWriter out, LocalTimes times) {
        if (steps != null) {
            out.println();
            var table = new TextTable(List.of("STEP_START", "TARGET_MW"));
            steps.forEach(step -> table.addRow(step.start(), step.targetMw()));
            table.printTable(out, times);
        }
    }

    private static @Nullable Instant findRampInStart(Instant start, long rampInS) {
        return rampInS == 0 ? null : start.minusSeconds(rampInS);
    }

    private static void printAlarms(EventStatus status, PrintWriter out) {
        for (EventAlarm alarm : status.alarms()) {
            List<String> regions = status.regions().stream()
                    .filter(region -> region.alarms().contains(alarm))
                    .map(RegionEventStatus::region)
                    .toList();
            out.printf(
                    "ALARM %s in %s: %s.%n",
                    EnumNames.formatConstant(alarm), String.join(", ", regions), alarm.getDescription());
            if (alarm == EventAlarm.COMMAND_LIMIT) {
                out.printf(
                        "The limit is %d%% of the target. To raise it: gridshed event amend %s --command-limit-percent PERCENT%n",
                        status.commandLimitPercent(), status.event().eventId());
            }
        }
    }
}

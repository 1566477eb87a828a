/** @file Decides, in one phrase, whether an event's target holds. */

import {
  formatConstant,
  formatCount,
  formatDuration,
  formatNumber,
  formatQuantity,
  sumValues,
} from "../core/format.js";
import { expandCells, formatRegions } from "./cells.js";
import { CLOCK_TOLERANCE_MILLIS, getRampInStartMillis } from "./event-schedule.js";
import { sumMarginsMw } from "./margin.js";
import { getRoundTimeoutMillis, isDispatching } from "./round-history.js";

/** @import { Tone } from "../core/context.js" */
/** @import { LiveEvent } from "./monitor.js" */

/** @typedef {{ tone: Tone, headline: string, detail: string, isFinished?: boolean }} Verdict */

/** The deviation from the target that the controller is designed to keep. */
const TOLERANCE_FRACTION = 0.02;
/** A larger deficit is critical, and a wider confidence interval cannot show that the target holds. */
const LARGE_FRACTION = 0.1;
/** The time in which the first round's commands are expected to arrive. A deficit until then is not an alarm. */
const RAMP_UP_MILLIS = 60_000;

/**
 * Names an event's state. A cancelled event is not "Cancelled" while it may still curtail devices.
 *
 * @param {Api.EventSummary} event
 * @param {boolean} isPending whether a region follows an older revision than the one that `event` describes
 * @param {number} nowMillis
 * @param {number} assignedCount the devices that it is known to command
 * @returns {{ tone: Tone, headline: string }}
 */
export function describeState(event, isPending, nowMillis, assignedCount) {
  const { state, hard_end: hardEnd } = event;
  if (state === "scheduled" && event.ramp_in_s > 0 && getRampInStartMillis(event) <= nowMillis) {
    return { tone: "warning", headline: "Ramp-in" };
  }
  if (state === "scheduled" && assignedCount > 0) {
    const isPrecooling = event.load_shape?.precool_s && (event.scope.device_types?.includes("thermostat") ?? true);
    return { tone: "warning", headline: isPrecooling ? "Pre-cooling" : "Ramping up" };
  }
  // The hard end covers the revision that each region follows, so nothing that is pending after it concerns a device.
  const isOver = state === "ended" && Date.parse(hardEnd) <= nowMillis;
  if (!isDispatching(state) && isPending && !isOver) {
    return { tone: "critical", headline: state === "cancelled" ? "Cancel pending" : "End pending" };
  }
  const mayHaveBegun = Date.parse(event.earliest_command) <= nowMillis;
  return state === "cancelled" && mayHaveBegun && Date.parse(hardEnd) - nowMillis > CLOCK_TOLERANCE_MILLIS
    ? { tone: "warning", headline: "Cancel ramp" }
    : { tone: "neutral", headline: formatConstant(state) };
}

/**
 * Never reports that the target holds from figures that are old or that lack a region.
 *
 * @param {LiveEvent} liveEvent
 * @param {boolean} isStale whether the last poll failed or is overdue
 * @param {number} nowMillis
 * @returns {Verdict}
 */
export function assessEvent({ status: regionalStatus, history }, isStale, nowMillis) {
  const status = expandCells(regionalStatus);
  const liveEvent = { status, history };
  const { event } = status;
  if (isStale) {
    return { tone: "critical", headline: "No current data", detail: "The figures are the last ones received." };
  }
  const state = describeState(event, status.pending_regions.length > 0, nowMillis, status.assigned_count);
  if (state.tone === "critical") {
    const regions = status.pending_regions.join(", ");
    const beginDelayMillis = Date.parse(event.earliest_command) - nowMillis;
    const detail =
      beginDelayMillis > 0
        ? `Unless the cancel reaches ${regions} within ${formatDuration(beginDelayMillis)}, devices there may be curtailed.`
        : `Devices in ${regions} may still be curtailed.`;
    return { ...state, detail };
  }
  const mayHaveDevices = status.assigned_count + status.unreachable_regions.length > 0;
  if ((event.state === "cancelled" && state.tone === "warning" && mayHaveDevices) || event.state === "restoring") {
    return { ...state, detail: describeReturn(status, nowMillis) };
  }
  switch (event.state) {
    case "scheduled":
      return {
        tone: mayHaveDevices ? "warning" : "neutral",
        headline: status.assigned_count > 0 ? state.headline : "Scheduled",
        detail: `Starts in ${formatDuration(Date.parse(event.start) - nowMillis)}.`,
      };
    case "paused":
      return assessPausedEvent(status, nowMillis);
    case "active":
      return markAlarms(findMissingData(liveEvent, nowMillis) ?? compareWithTarget(status, nowMillis), status);
    default:
      return assessFinishedEvent(status, nowMillis);
  }
}

/**
 * @param {Api.EventStatus} status
 * @param {number} nowMillis
 * @returns {Verdict}
 */
function assessPausedEvent({ event, pending_regions: pendingRegions }, nowMillis) {
  if (pendingRegions.length > 0) {
    return {
      tone: "critical",
      headline: "Pause pending",
      detail: `Devices in ${pendingRegions.join(", ")} may still be curtailed.`,
    };
  }
  const next = event.steps?.find(
    (step) => step.target_mw > 0 && Date.parse(step.start) > nowMillis - CLOCK_TOLERANCE_MILLIS,
  );
  const detail = next ? `Resumes in ${formatDuration(Date.parse(next.start) - nowMillis)}.` : "No later step sheds.";
  return { tone: "warning", headline: "Paused", detail };
}

/**
 * Puts an alarm into the headline, so that the top bar shows it on every page.
 *
 * @param {Verdict} verdict
 * @param {Api.EventStatus} status
 * @returns {Verdict}
 */
function markAlarms(verdict, { alarms }) {
  return alarms.length > 0 ? { ...verdict, tone: "critical", headline: `${verdict.headline} · alarm` } : verdict;
}

/**
 * @param {LiveEvent} liveEvent
 * @param {number} nowMillis
 * @returns {Verdict | undefined}
 */
function findMissingData({ status, history }, nowMillis) {
  if (status.unreachable_regions.length > 0) {
    const detail = `No answer from ${formatRegions(status.unreachable_regions, status.unreachable_cells)}. The figures cover the other regions only.`;
    return { tone: "critical", headline: "Total unknown", detail };
  }
  const regions = status.regions.filter(
    (region) => isDispatching(region.state) && region.share_mw + region.assigned_count > 0,
  );
  for (const { region } of regions) {
    const rounds = history.getRounds(region);
    const ageMillis = nowMillis - Date.parse(rounds.at(-1)?.time ?? status.event.start);
    if (ageMillis > getRoundTimeoutMillis(rounds)) {
      const detail = `No round in ${region} for ${formatDuration(ageMillis)}.`;
      return { tone: "critical", headline: "Measurement is stale", detail };
    }
  }
  const unmeasuredRegions = regions.filter((region) => region.measured_mw === undefined).map(({ region }) => region);
  if (unmeasuredRegions.length > 0 || status.measured_mw === undefined) {
    const detail = `No measurement yet from ${unmeasuredRegions.join(", ") || "any region"}.`;
    return { tone: "warning", headline: "Measuring", detail };
  }
  return undefined;
}

/**
 * @param {Api.EventStatus} status
 * @param {number} nowMillis
 * @returns {Verdict}
 */
function compareWithTarget(status, nowMillis) {
  const targetMw = status.event.target_mw;
  const marginMw = sumMarginsMw(status.regions);
  const errorMw = (status.measured_mw ?? 0) - targetMw;
  const difference = `${formatQuantity(Math.abs(errorMw), targetMw)} MW`;
  const toleranceMw = TOLERANCE_FRACTION * targetMw;
  // The measurement includes a stopped region's devices until they have returned.
  const closedMw = computeClosedMw(status);
  if (closedMw > toleranceMw && -errorMw <= toleranceMw) {
    const tone = closedMw > LARGE_FRACTION * targetMw ? "critical" : "warning";
    return { tone, headline: "Share lost", detail: explainShortfall(status).join(" ") };
  }
  // A reported shortfall confirms a deficit, however wide the interval of the measurement is.
  const isDeficitConfirmed = Math.min(-errorMw, Math.max(status.shortfall_mw, closedMw)) > toleranceMw;
  if (!isDeficitConfirmed && Math.abs(errorMw) <= Math.max(marginMw, toleranceMw)) {
    return marginMw > LARGE_FRACTION * targetMw
      ? { tone: "warning", headline: "Uncertain", detail: "The 95% interval is wider than ±10% of the target." }
      : {
          tone: "good",
          headline: "Target holds",
          detail: `The deviation is ${formatNumber((100 * errorMw) / targetMw, 1)}% of the target.`,
        };
  }
  const settlingMw = sumValues(status.regions, (region) => region.settling_mw);
  const willConverge = Math.abs(errorMw + settlingMw) <= Math.min(Math.abs(errorMw) / 2, LARGE_FRACTION * targetMw);
  if (willConverge && closedMw <= toleranceMw && !status.alarms.includes("off_target")) {
    const detail = `${difference} ${errorMw > 0 ? "more" : "less"} than the target. Commands already sent are expected to correct that.`;
    return { tone: "warning", headline: "Settling", detail };
  }
  if (errorMw > 0) {
    return { tone: "warning", headline: "Above target", detail: `${difference} more than the target.` };
  }
  if (status.shortfall_mw + closedMw === 0 && nowMillis - Date.parse(status.event.start) < RAMP_UP_MILLIS) {
    return { tone: "warning", headline: "Ramping up", detail: `${difference} less than the target.` };
  }
  return {
    tone: -errorMw > LARGE_FRACTION * targetMw ? "critical" : "warning",
    headline: "Below target",
    detail: [`${difference} less than the target.`, ...explainShortfall(status)].join(" "),
  };
}

/**
 * Returns the cells in which a running event was cancelled locally, or ended before an extension arrived.
 *
 * @param {Api.EventStatus} status
 */
export function listClosedRegions(status) {
  const { event, regions } = expandCells(status);
  const stoppedRegions = regions.filter((region) => !isDispatching(region.state)).map(({ region }) => region);
  return [...new Set([...event.locally_cancelled_regions, ...stoppedRegions])].sort();
}

/**
 * An amend does not scale a closed share, so the part of the target that no region has is the remainder.
 *
 * @param {Api.EventStatus} status
 */
function computeClosedMw(status) {
  const closed = listClosedRegions(status);
  const { shares_mw: shares, target_mw: targetMw } = status.event;
  const openMw = sumValues(Object.entries(shares), ([name, shareMw]) => (closed.includes(name) ? 0 : shareMw));
  return closed.length > 0 ? targetMw - openMw : 0;
}

/** @param {Api.EventStatus} status */
function explainShortfall(status) {
  const { event, regions, shortfall_mw: shortfallMw } = status;
  const closed = listClosedRegions(status);
  const ended = closed.filter((name) => regions.some(({ region, state }) => region === name && state !== "cancelled"));
  const cancelled = closed.filter((name) => !ended.includes(name));
  const closedMw = computeClosedMw(status);
  const causes = [
    cancelled.length > 0 && `was cancelled locally in ${cancelled.join(", ")}`,
    ended.length > 0 && `had ended in ${ended.join(", ")} before the extension arrived`,
  ];
  const withheldMw = sumValues(regions, (region) =>
    region.alarms.includes("command_limit") ? region.shortfall_mw : 0,
  );
  const missingMw = shortfallMw - closedMw - withheldMw;
  /** @param {number} megawatts */
  const formatPower = (megawatts) => `${formatQuantity(megawatts, event.target_mw)} MW`;
  return [
    closed.length > 0 && `${formatPower(closedMw)} ${causes.filter(Boolean).join(", or ")}.`,
    withheldMw > 0 && `The limit on commanded load withholds ${formatPower(withheldMw)}.`,
    Math.round(missingMw * 1000) > 0 && `Capacity is ${formatPower(missingMw)} short.`,
  ].filter(Boolean);
}

/**
 * @param {Api.EventStatus} status
 * @param {number} nowMillis
 * @returns {Verdict}
 */
function assessFinishedEvent(status, nowMillis) {
  const headline = status.event.state === "ended" ? "Ended" : "Cancelled";
  if (status.unreachable_regions.length > 0) {
    return {
      tone: "warning",
      headline,
      isFinished: true,
      detail: `No answer from ${formatRegions(status.unreachable_regions, status.unreachable_cells)}.`,
    };
  }
  const lostRegions = Object.keys(status.event.shares_mw).filter((name) =>
    status.regions.every(({ region }) => region !== name),
  );
  if (lostRegions.length > 0) {
    return { tone: "warning", headline, isFinished: true, detail: `No record of it in ${lostRegions.join(", ")}.` };
  }
  const openCount = sumValues(status.regions, (region) => region.assigned_count + region.unconfirmed_release_count);
  const leaseMillis = findLeaseEndMillis(status) - nowMillis;
  const leaseText = leaseMillis > 0 ? ` Their leases end within ${formatDuration(leaseMillis)}.` : "";
  return {
    tone: "neutral",
    headline,
    isFinished: true,
    detail:
      openCount > 0
        ? `${formatCount(openCount, "device")} yet to confirm the release.${leaseText}`
        : "No release is outstanding.",
  };
}

/**
 * A device that has missed a cancel keeps its lease beyond the hard end.
 *
 * @param {Api.EventStatus} status
 * @param {number} nowMillis
 */
function describeReturn(status, nowMillis) {
  const hardEndMillis = Date.parse(status.event.hard_end);
  const leaseEndMillis = findLeaseEndMillis(status);
  const duration = formatDuration(hardEndMillis - nowMillis);
  if (status.event.state === "cancelled" && status.unreachable_regions.length > 0) {
    const regions = formatRegions(status.unreachable_regions, status.unreachable_cells);
    return `Connected devices return within ${duration}. No answer from ${regions}.`;
  }
  return leaseEndMillis > hardEndMillis
    ? `Connected devices return within ${duration}, and the others within ${formatDuration(leaseEndMillis - nowMillis)}.`
    : `Every device returns within ${duration}.`;
}

/**
 * Returns 0 if every device has confirmed.
 *
 * @param {Api.EventStatus} status
 */
function findLeaseEndMillis({ regions }) {
  return Math.max(0, ...regions.map(({ unconfirmed_lease_end: end }) => (end ? Date.parse(end) : 0)));
}

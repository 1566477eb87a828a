/** @file Decides, in one phrase, whether an event's target holds. */

import { formatCount, formatDuration, formatNumber, formatQuantity, sumValues } from "../core/format.js";
import { getRoundTimeoutMillis, isDispatching } from "./round-history.js";

/** @import { Tone } from "../core/context.js" */
/** @import { LiveEvent } from "./monitor.js" */

/** @typedef {{ tone: Tone, headline: string, detail: string }} Verdict */

/** The deviation from the target that the controller is designed to keep. */
const TOLERANCE_FRACTION = 0.02;
/** A larger deficit is critical, and a wider confidence interval cannot show that the target holds. */
const LARGE_FRACTION = 0.1;
/** The time in which the first round's commands are expected to arrive. A deficit until then is not an alarm. */
const RAMP_UP_MILLIS = 60_000;

/**
 * Returns the half-width of the 95% interval of the summed shed. The regions' errors are independent.
 *
 * @param {Api.EventStatus} status
 */
export function computeMarginMw(status) {
  return Math.hypot(...status.regions.map((region) => region.margin_mw ?? 0));
}

/**
 * Never reports that the target holds from figures that are old or that lack a region.
 *
 * @param {LiveEvent} liveEvent
 * @param {boolean} isStale whether the last poll failed or is overdue
 * @param {number} nowMillis
 * @returns {Verdict}
 */
export function assessEvent(liveEvent, isStale, nowMillis) {
  const { status } = liveEvent;
  const { event } = status;
  if (isStale) {
    return { tone: "critical", headline: "No current data", detail: "The figures are the last ones received." };
  }
  // The state is that of the newest revision. A pending region follows an older one.
  if (!isDispatching(event.state) && status.pending_regions.length > 0) {
    return {
      tone: "critical",
      headline: event.state === "cancelled" ? "Cancel pending" : "End pending",
      detail: `Devices in ${status.pending_regions.join(", ")} may still be curtailed.`,
    };
  }
  switch (event.state) {
    case "scheduled":
      return {
        tone: status.assigned_count + status.unreachable_regions.length > 0 ? "warning" : "neutral",
        headline: status.assigned_count > 0 ? "Ramping up" : "Scheduled",
        detail: `Starts in ${formatDuration(Date.parse(event.start) - nowMillis)}.`,
      };
    case "active":
      return findMissingData(liveEvent, nowMillis) ?? compareWithTarget(status, nowMillis);
    case "restoring":
      return {
        tone: "neutral",
        headline: "Restoring",
        detail: `Every device returns within ${formatDuration(Date.parse(event.hard_end) - nowMillis)}.`,
      };
    default:
      return assessFinishedEvent(status);
  }
}

/**
 * @param {LiveEvent} liveEvent
 * @param {number} nowMillis
 * @returns {Verdict | undefined}
 */
function findMissingData({ status, history }, nowMillis) {
  if (status.unreachable_regions.length > 0) {
    const detail = `No answer from ${status.unreachable_regions.join(", ")}. The figures cover the other regions only.`;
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
  const marginMw = computeMarginMw(status);
  const errorMw = (status.measured_mw ?? 0) - targetMw;
  const difference = `${formatQuantity(Math.abs(errorMw), targetMw)} MW`;
  if (Math.abs(errorMw) <= Math.max(marginMw, TOLERANCE_FRACTION * targetMw)) {
    return marginMw > LARGE_FRACTION * targetMw
      ? { tone: "warning", headline: "Uncertain", detail: "The 95% interval is wider than ±10% of the target." }
      : {
          tone: "good",
          headline: "Target holds",
          detail: `The deviation is ${formatNumber((100 * errorMw) / targetMw, 1)}% of the target.`,
        };
  }
  if (errorMw > 0) {
    return { tone: "warning", headline: "Above target", detail: `${difference} more than the target.` };
  }
  if (status.shortfall_mw === 0 && nowMillis - Date.parse(status.event.start) < RAMP_UP_MILLIS) {
    return { tone: "warning", headline: "Ramping up", detail: `${difference} less than the target.` };
  }
  const capacityNote =
    status.shortfall_mw > 0 ? ` Capacity is ${formatQuantity(status.shortfall_mw, targetMw)} MW short.` : "";
  return {
    tone: -errorMw > LARGE_FRACTION * targetMw ? "critical" : "warning",
    headline: "Below target",
    detail: `${difference} less than the target.${capacityNote}`,
  };
}

/**
 * @param {Api.EventStatus} status
 * @returns {Verdict}
 */
function assessFinishedEvent(status) {
  const headline = status.event.state === "ended" ? "Ended" : "Cancelled";
  if (status.unreachable_regions.length > 0) {
    return { tone: "warning", headline, detail: `No answer from ${status.unreachable_regions.join(", ")}.` };
  }
  const openCount = sumValues(status.regions, (region) => region.assigned_count + region.unconfirmed_release_count);
  return {
    tone: "neutral",
    headline,
    detail: `${openCount > 0 ? `${formatCount(openCount, "device")} yet to confirm` : "Every device has confirmed"} the release.`,
  };
}

/** @file The center's answer to the preview of a new event or an amendment, as its author and its approver see it. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import {
  formatConstant,
  formatCount,
  formatDuration,
  formatEstimate,
  formatEventCount,
  formatQuantity,
  formatScope,
  formatTarget,
  sumValues,
} from "../core/format.js";
import { formatRegions, listCellShares } from "../model/cells.js";
import { findPeakMw, listRemainingSteps, listRemovedSteps } from "../model/event-steps.js";
import { listClosedRegions } from "../model/verdict.js";
import { renderCallout, renderFigures, renderProperties } from "../views/components.js";
import { compareTerms } from "../views/event-shape.js";
import { renderSteps } from "../views/event-steps.js";
import { renderEventTimes } from "./event-times.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

/** A preview costs each region a pass over its devices, so it is repeated only while its dialog is open. */
const PREVIEW_INTERVAL_MILLIS = 30_000;

/**
 * With `confirm`, the center answers with its warnings instead of a refusal.
 *
 * @param {Context} context
 * @param {Api.EventRequest} request
 * @returns {Resource<Api.EventPreview>}
 */
export function createEventPreview(context, request) {
  const body = { ...request, confirm: true };
  return context.createResource(() => context.api.readJson("v1/event-previews", body), PREVIEW_INTERVAL_MILLIS);
}

/**
 * @param {Context} context
 * @param {string} eventId
 * @param {Api.AmendRequest} request
 * @returns {Resource<Api.AmendPreview>}
 */
export function createAmendPreview(context, eventId, request) {
  const path = encodePath`v1/events/${eventId}/amend-previews`;
  const body = { ...request, confirm: true };
  return context.createResource(() => context.api.readJson(path, body), PREVIEW_INTERVAL_MILLIS);
}

/**
 * Returns whether a cut-off region prevents the event.
 *
 * @param {Api.EventPreview} preview
 */
export function isRefused({ regions, unreachable_regions: unreachableRegions, event: { scope } }) {
  return (
    unreachableRegions.length > 0 &&
    (regions.length === 0 || Boolean(scope.regions ?? scope.feeders ?? scope.substations))
  );
}

/** @param {Api.EventPreview} preview */
export function listRegions(preview) {
  return preview.regions.map(({ region }) => region).sort();
}

/**
 * @param {Context} context
 * @param {Api.EventPreview} preview
 */
export function renderPreviewSummary(context, preview) {
  const { event, load_return: loadReturn } = preview;
  const regions = listRegions(preview);
  const isQuoted = regions.length > 0;
  const unreachableRegions = formatRegions(preview.unreachable_regions, preview.unreachable_cells);
  const times = { ...preview, earliest_command: event.earliest_command };
  return [
    renderFigures([
      [event.steps ? "Highest target" : "Target", formatTarget(preview.target_mw)],
      ["Capacity", `${formatQuantity(isQuoted ? preview.capacity_mw : undefined)} MW`, "for the whole event"],
      [
        "Homes",
        formatEstimate(isQuoted ? preview.home_count : undefined, 3),
        isQuoted && formatCount(preview.device_count, "device"),
      ],
      ["Duration", formatDuration(Date.parse(preview.end) - Date.parse(preview.start))],
      ["Peak rebound", `${formatQuantity(loadReturn?.peak_rebound_mw)} MW`, "planned"],
    ]),
    renderEventTimes(context, isQuoted ? regions : preview.unreachable_regions, times),
    renderTerms(context, event),
    preview.capacity_caveat && renderCallout("warning", preview.capacity_caveat),
    isQuoted && renderShortfall(preview.shortfall_mw),
    unreachableRegions &&
      renderCallout(
        "critical",
        `Cut off, ${isRefused(preview) ? "so the event cannot be created" : "and left out of the event"}: ${unreachableRegions}.`,
      ),
  ];
}

/**
 * @param {Context} context
 * @param {Api.AmendPreview} preview
 * @param {Api.EventSummary} present
 * @param {Api.EventStatus} [status] of the present event
 */
export function renderAmendSummary(context, preview, present, status) {
  const { event } = preview;
  const nowMillis = context.getNowMillis();
  const regions = Object.keys(event.shares_mw).filter((region) => !event.locally_cancelled_regions.includes(region));
  return [
    renderFigures([
      [
        event.steps ? "Highest target" : "Target",
        formatTarget(findPeakMw(event, nowMillis)),
        `now ${formatTarget(findPeakMw(present, nowMillis))}`,
      ],
      ["Capacity", `${formatQuantity(preview.capacity_mw)} MW`, "for the rest of the event"],
      [
        "Homes",
        formatEstimate(preview.home_count, 2),
        status && `now ${formatEventCount(status, "assigned_home_count")}`,
      ],
      [
        "Limit on commanded load",
        `${preview.command_limit_percent}%`,
        status && `now ${status.command_limit_percent}%`,
      ],
    ]),
    renderEventTimes(context, regions, event, present),
    renderTerms(context, event, present),
    renderShortfall(preview.shortfall_mw),
  ];
}

/**
 * Names the regions in which an amendment would not take effect.
 *
 * @param {Context} context
 * @param {Api.EventStatus} status
 * @param {Api.EventSummary | undefined} amended absent without a preview
 */
export function renderRegionWarnings(context, status, amended) {
  const unreachableRegions = formatRegions(status.unreachable_regions, status.unreachable_cells);
  return [
    renderClosedRegions(context, status, amended),
    unreachableRegions &&
      renderCallout(
        "critical",
        `The change stays pending in ${unreachableRegions}, whose homes are unknown. If the event ends there first, the change never takes effect there.`,
      ),
  ];
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 * @param {Api.EventSummary | undefined} amended
 */
function renderClosedRegions(context, status, amended) {
  const closedRegions = listClosedRegions(status);
  const openShares = (amended ? listCellShares(amended) : []).filter(({ cell }) => !closedRegions.includes(cell));
  const openMw = amended?.target_mw
    ? (sumValues(openShares, ({ shareMw }) => shareMw) * findPeakMw(amended, context.getNowMillis())) /
      amended.target_mw
    : undefined;
  return (
    closedRegions.length > 0 &&
    renderCallout(
      "critical",
      `The event has stopped in ${closedRegions.join(", ")}, and no region takes over that share.` +
        (openMw === undefined ? "" : ` The others shed ${formatTarget(Number(openMw.toFixed(3)))} of the target.`),
    )
  );
}

/** @param {number | undefined} totalMw absent if the request needs no approval */
export function renderApprovalWarning(totalMw) {
  return (
    totalMw !== undefined &&
    renderCallout(
      "warning",
      `All events would total ${formatTarget(totalMw)}, so nothing takes effect until a second person approves this.`,
    )
  );
}

/**
 * Shows every field of a request that has no preview, so that a busy center prevents no change.
 *
 * @param {Api.EventRequest | Api.AmendRequest} request
 * @param {TimeZone} timeZone
 * @param {Error | undefined} error absent while the preview is loading
 */
export function renderRequestFields({ scope, steps, confirm, ...fields }, timeZone, error) {
  /** @type {(field: [string, unknown]) => [string, string]} */
  const formatField = ([name, value]) => [
    formatConstant(name).replace(/ mw\b/, " MW").replace(/ s$/, " (s)"),
    ["start", "end"].includes(name) ? timeZone.formatDateTime(String(value)) : String(value),
  ];
  const rows = Object.entries({ ...fields, scope: scope && formatScope({ scope }, Infinity) });
  return [
    renderProperties(rows.filter(([, value]) => value !== undefined).map(formatField)),
    steps && renderSteps(steps, timeZone),
    error
      ? renderCallout("warning", `The center gave no preview, so these are only the requested values. ${error.message}`)
      : html.p({ class: "muted" }, "Asking the regions…"),
  ];
}

/** @param {number} shortfallMw */
function renderShortfall(shortfallMw) {
  return (
    shortfallMw > 0 && renderCallout("warning", `Capacity is ${formatQuantity(shortfallMw)} MW short of the target.`)
  );
}

/**
 * Renders the whole scope, the action, the limits and the steps, each with the value that it replaces.
 *
 * @param {Context} context
 * @param {Api.EventSummary} event
 * @param {Api.EventSummary} [present]
 */
function renderTerms(context, event, present = event) {
  const nowMillis = context.getNowMillis();
  const timeZone = context.getEventTimeZone(event);
  const removedSteps = listRemovedSteps(present, event, nowMillis);
  return html.div(
    { class: "event-terms" },
    renderProperties(
      compareTerms(event, present).map(([label, value, presentValue]) => [
        label,
        [value, presentValue !== undefined && html.small(` now ${presentValue}`)],
      ]),
    ),
    event.steps && renderSteps(listRemainingSteps(event.steps, nowMillis), timeZone),
    removedSteps.length > 0 &&
      renderCallout(
        "warning",
        `These steps are removed or changed: ${removedSteps.map((step) => `${formatTarget(step.target_mw)} from ${timeZone.formatDateTime(step.start)}`).join("; ")}.`,
      ),
  );
}

/** @file One event at a glance: its verdict, measured shed, chart, device counts and actions. */

import { html } from "../core/dom.js";
import {
  formatDuration,
  formatEventCount,
  formatPercent,
  formatQuantity,
  formatScope,
  formatTarget,
} from "../core/format.js";
import { openAmendDialog } from "../dialogs/amend-event.js";
import { openCancelDialog } from "../dialogs/cancel-events.js";
import { formatRegions, listCellStatuses } from "../model/cells.js";
import { getRampInStartMillis } from "../model/event-schedule.js";
import { sumMarginsMw } from "../model/margin.js";
import { isDispatching } from "../model/round-history.js";
import { assessEvent } from "../model/verdict.js";
import { renderButton, renderCallout, renderFigures, renderLink, renderPanel, renderProperties } from "./components.js";
import { renderEventChart } from "./event-chart.js";
import { listShapeRows } from "./event-shape.js";

/** @import { Context } from "../core/context.js" */
/** @import { LiveEvent } from "../model/monitor.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

/** @type {Record<Api.EventStatus["alarms"][number], string>} */
const ALARM_DESCRIPTIONS = {
  command_limit:
    "commanded load is at its limit, so devices do not respond or meters are wrong. Check the load at the substations before you amend the limit",
  unsustainable: "the target will not hold to the end. Lower it to the sustainable capacity, or shorten the event",
  off_target: "the measured shed stays over 10% from the target",
  target_not_followed: "the target changes faster than devices may switch",
  shed_unknown: "too few devices report to measure the shed, so none is added",
  no_reported_load: "a group of thermostats reports almost no load, and is not selected from",
  devices_silent: "many curtailed devices are silent, so their shed is not counted",
  dead_meters: "many thermostats never report running, so the true shed may be far above the measured one",
};

/**
 * @param {Context} context
 * @param {Resource<LiveEvent>} resource has a value
 */
export function renderEventPanel(context, resource) {
  const liveEvent = /** @type {LiveEvent} */ (resource.value);
  const { status } = liveEvent;
  const { event } = status;
  const nowMillis = context.getNowMillis();
  const verdict = assessEvent(liveEvent, resource.isStale(), nowMillis);
  const timeZone = context.getEventTimeZone(event);
  const remainingTime = event.state === "active" ? ` · in ${formatDuration(Date.parse(event.end) - nowMillis)}` : "";
  const pendingNote = status.pending_regions.length > 0 ? ` · pending in ${status.pending_regions.join(", ")}` : "";
  return renderPanel(
    [
      renderLink(event.name ?? event.event_id, "event", { event: event.event_id }),
      html.small([event.name && event.event_id, formatScope(event)].filter(Boolean).join(" · ")),
    ],
    [
      renderAlarms(status),
      html.div(
        { class: "event-body" },
        html.div(
          { class: "event-summary" },
          html.div({ class: `verdict ${verdict.tone}` }, html.strong(verdict.headline), html.p(verdict.detail)),
          renderMeasurement(context, status),
          renderProperties([
            ...listShapeRows(event).flatMap(([label, value]) =>
              value ? [/** @type {[string, string]} */ ([label, value])] : [],
            ),
            ...renderEarliestCommand(event, timeZone, nowMillis),
            ...renderRampIn(event, timeZone, nowMillis),
            ["Start", timeZone.formatTime(event.start, nowMillis)],
            [
              event.state === "cancelled" ? "Planned end" : "End",
              timeZone.formatTime(event.end, nowMillis) + remainingTime,
            ],
            ...renderSustainableUntil(status, timeZone, nowMillis),
            ["Hard end", timeZone.formatTime(event.hard_end, nowMillis) + pendingNote],
          ]),
        ),
        renderEventChart(context, liveEvent),
      ),
      status.unreachable_regions.length > 0 &&
        html.p(
          { class: "stale-note" },
          `These counts lack ${formatRegions(status.unreachable_regions, status.unreachable_cells)}.`,
        ),
      renderCounts(status),
    ],
    renderActions(context, resource, status),
  );
}

/**
 * @param {Api.EventSummary} event
 * @param {TimeZone} timeZone
 * @param {number} nowMillis
 * @returns {[string, string][]}
 */
function renderEarliestCommand({ state, earliest_command: time }, timeZone, nowMillis) {
  return state === "scheduled" && Date.parse(time) > nowMillis
    ? [["Earliest command", timeZone.formatTime(time, nowMillis)]]
    : [];
}

/**
 * @param {Api.EventSummary} event
 * @param {TimeZone} timeZone
 * @param {number} nowMillis
 * @returns {[string, string][]}
 */
function renderRampIn(event, timeZone, nowMillis) {
  return event.ramp_in_s > 0 ? [["Ramp-in from", timeZone.formatTime(getRampInStartMillis(event), nowMillis)]] : [];
}

/**
 * @param {Api.EventStatus} status
 * @param {TimeZone} timeZone
 * @param {number} nowMillis
 * @returns {[string, string][]}
 */
function renderSustainableUntil({ event, sustainable_until: until }, timeZone, nowMillis) {
  return isDispatching(event.state)
    ? [["Sustainable until", until ? timeZone.formatTime(until, nowMillis) : "Unknown"]]
    : [];
}

/** @param {Api.EventStatus} status */
function renderAlarms({ alarms, regions }) {
  return html.div(
    alarms.map((alarm) => {
      const names = regions.filter((region) => region.alarms.includes(alarm)).map(({ region }) => region);
      return renderCallout("critical", `Alarm in ${names.join(", ")}: ${ALARM_DESCRIPTIONS[alarm]}.`);
    }),
  );
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function renderMeasurement(context, status) {
  const targetMw = status.event.target_mw;
  const isPartial =
    status.unreachable_regions.length > 0 || (status.measured_mw !== undefined && status.unmeasured_regions.length > 0);
  const label = isPartial ? "Measured, partial" : "Measured";
  const { measurement_age_ms: ageMillis, silent_fraction: silentFraction = 0 } = status;
  return renderFigures([
    [
      label,
      [formatQuantity(status.measured_mw, targetMw), html.small(" MW")],
      [
        status.measured_mw !== undefined &&
          `± ${formatQuantity(sumMarginsMw(listCellStatuses(status.regions)), targetMw)} (95%)`,
        Boolean(status.estimated_mw) && html.p(`of which ${formatQuantity(status.estimated_mw, targetMw)} estimated`),
        ageMillis !== undefined && html.p(`${formatDuration(ageMillis)} ago`),
        silentFraction > 0 && html.p(`${formatPercent(silentFraction, 1)} silent`),
      ],
    ],
    [
      context.isCenter ? "Target" : "Region's share",
      [formatQuantity(targetMw), html.small(" MW")],
      status.shortfall_mw > 0 && `Shortfall ${formatTarget(Number(status.shortfall_mw.toFixed(3)))}`,
    ],
  ]);
}

/** @param {Api.EventStatus} status */
function renderCounts(status) {
  const { assigned_count: assignedCount, confirmed_count: confirmedCount } = status;
  const isPrecooling = status.event.state === "scheduled" && status.event.load_shape?.precool_s;
  return renderFigures([
    ["Selected", formatEventCount(status, "selected_count"), "by any round"],
    [
      "Commanded now",
      formatEventCount(status, "assigned_count"),
      `homes: ${formatEventCount(status, "assigned_home_count")}`,
    ],
    [
      "Confirmed",
      formatEventCount(status, "confirmed_count"),
      assignedCount > 0 && `${formatPercent(confirmedCount, assignedCount)} of commanded`,
    ],
    [
      isPrecooling ? "Pre-cooling or curtailed" : "Curtailed",
      formatEventCount(status, "curtailed_count"),
      "as last reported",
    ],
    ["Opted out", formatEventCount(status, "opted_out_count"), "since selection"],
    ["Releases unconfirmed", formatEventCount(status, "unconfirmed_release_count")],
  ]);
}

/**
 * @param {Context} context
 * @param {Resource<LiveEvent>} resource
 * @param {Api.EventStatus} status
 */
function renderActions(context, resource, status) {
  const { event } = status;
  const canChange = context.hasPermission("dispatch_events");
  const hasDevicesToRelease = isDispatching(event.state) || event.state === "restoring" || status.assigned_count > 0;
  return [
    context.isCenter && !isDispatching(event.state) && renderLink("Results", "result", { event: event.event_id }),
    canChange &&
      context.isCenter &&
      isDispatching(event.state) &&
      renderButton("Amend…", () => openAmendDialog(context, resource)),
    canChange && hasDevicesToRelease && renderButton("Cancel event…", () => openCancelDialog(context, resource)),
  ];
}

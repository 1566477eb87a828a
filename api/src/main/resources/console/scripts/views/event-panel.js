/** @file One event at a glance: its verdict, measured shed, chart, device counts and actions. */

import { html } from "../core/dom.js";
import {
  formatCount,
  formatDuration,
  formatNumber,
  formatPercent,
  formatQuantity,
  formatScope,
  formatTarget,
  sumValues,
  UNKNOWN,
} from "../core/format.js";
import { openAmendDialog } from "../dialogs/amend-event.js";
import { openCancelDialog } from "../dialogs/cancel-events.js";
import { isDispatching } from "../model/round-history.js";
import { assessEvent, computeMarginMw } from "../model/verdict.js";
import { renderButton, renderFigures, renderLink, renderPanel, renderProperties } from "./components.js";
import { renderEventChart } from "./event-chart.js";

/** @import { Context } from "../core/context.js" */
/** @import { LiveEvent } from "../model/monitor.js" */

/**
 * @param {Context} context
 * @param {LiveEvent} liveEvent
 * @param {boolean} isStale
 */
export function renderEventPanel(context, liveEvent, isStale) {
  const { status } = liveEvent;
  const { event } = status;
  const nowMillis = context.getNowMillis();
  const verdict = assessEvent(liveEvent, isStale, nowMillis);
  const timeZone = context.getEventTimeZone(event);
  const remainingTime = event.state === "active" ? ` · in ${formatDuration(Date.parse(event.end) - nowMillis)}` : "";
  const pendingNote = status.pending_regions.length > 0 ? ` · pending in ${status.pending_regions.join(", ")}` : "";
  return renderPanel(
    [
      renderLink(event.name ?? event.event_id, "event", { event: event.event_id }),
      html.small([event.name && event.event_id, formatScope(event.scope)].filter(Boolean).join(" · ")),
    ],
    [
      html.div(
        { class: "event-body" },
        html.div(
          { class: "event-summary" },
          html.div({ class: `verdict ${verdict.tone}` }, html.strong(verdict.headline), html.p(verdict.detail)),
          renderMeasurement(context, status),
          renderProperties([
            ["Start", timeZone.formatTime(event.start, nowMillis)],
            [
              event.state === "cancelled" ? "Planned end" : "End",
              timeZone.formatTime(event.end, nowMillis) + remainingTime,
            ],
            ["Hard end", timeZone.formatTime(event.hard_end, nowMillis) + pendingNote],
          ]),
        ),
        renderEventChart(context, liveEvent),
      ),
      status.unreachable_regions.length > 0 &&
        html.p({ class: "stale-note" }, `These counts lack ${status.unreachable_regions.join(", ")}.`),
      renderCounts(status),
    ],
    renderActions(context, status),
  );
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function renderMeasurement(context, status) {
  const targetMw = status.event.target_mw;
  const label = status.unreachable_regions.length > 0 ? "Measured, partial" : "Measured";
  return renderFigures([
    [
      label,
      [formatQuantity(status.measured_mw, targetMw), html.small(" MW")],
      status.measured_mw !== undefined && `± ${formatQuantity(computeMarginMw(status), targetMw)} (95%)`,
    ],
    [
      context.isCenter ? "Target" : "Region's share",
      [formatQuantity(targetMw), html.small(" MW")],
      status.shortfall_mw > 0 && `Shortfall ${formatTarget(Number(status.shortfall_mw.toFixed(3)))}`,
    ],
  ]);
}

/** @param {Api.EventStatus} status */
function renderCounts({ regions, assigned_count: assignedCount, confirmed_count: confirmedCount }) {
  /** @param {(region: Api.RegionEventStatus) => number} getCount */
  const formatSum = (getCount) => (regions.length > 0 ? formatNumber(sumValues(regions, getCount)) : UNKNOWN);
  const homeCount = sumValues(regions, (region) => region.assigned_home_count);
  return renderFigures([
    ["Selected", formatSum((region) => region.selected_count), "by any round"],
    ["Commanded now", formatSum((region) => region.assigned_count), `in ${formatCount(homeCount, "home")}`],
    [
      "Confirmed",
      formatSum((region) => region.confirmed_count),
      assignedCount > 0 && `${formatPercent(confirmedCount, assignedCount)} of commanded`,
    ],
    ["Curtailed", formatSum((region) => region.curtailed_count), "as last reported"],
    ["Opted out", formatSum((region) => region.opted_out_count), "since selection"],
    ["Releases unconfirmed", formatSum((region) => region.unconfirmed_release_count)],
  ]);
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function renderActions(context, status) {
  const { event } = status;
  const canChange = context.hasRole("dispatcher");
  const hasDevicesToRelease = isDispatching(event.state) || event.state === "restoring" || status.assigned_count > 0;
  return [
    context.isCenter && !isDispatching(event.state) && renderLink("Results", "result", { event: event.event_id }),
    canChange &&
      context.isCenter &&
      isDispatching(event.state) &&
      renderButton("Amend…", () => openAmendDialog(context, status)),
    canChange && hasDevicesToRelease && renderButton("Cancel event…", () => openCancelDialog(context, status)),
  ];
}

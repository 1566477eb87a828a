/** @file One event, with each region's part and the newest rounds. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatDuration, formatNumber, formatQuantity } from "../core/format.js";
import { formatRegions, listCellShares, listCellStatuses } from "../model/cells.js";
import {
  renderBadge,
  renderButton,
  renderCallout,
  renderPageHeader,
  renderPanel,
  renderResource,
  renderTable,
} from "../views/components.js";
import { renderEventPanel } from "../views/event-panel.js";
import { renderSteps } from "../views/event-steps.js";
import { renderEventState } from "../views/event-table.js";
import { renderExportButton } from "../views/export-button.js";
import { renderLoadReturn } from "../views/load-return.js";
import { renderPlanChart, renderReboundChart } from "../views/plan-chart.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { LiveEvent } from "../model/monitor.js" */

const ROUND_PAGE_SIZE = 20;

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createEventPage(context, parameters) {
  const eventId = parameters.get("event") ?? "";
  const resource = context.monitor.getEvent(eventId);
  let roundCount = ROUND_PAGE_SIZE;
  const showMoreRounds = () => {
    roundCount *= 2;
    context.renderConsole();
  };
  let showsChangesOnly = false;
  const toggleRoundFilter = () => {
    showsChangesOnly = !showsChangesOnly;
    context.renderConsole();
  };
  const isHeld = () =>
    context.approvals?.value?.items.some((approval) => approval.event_id === eventId && !approval.override_reason);
  return {
    title: `Event ${eventId}`,
    resources: [resource],
    renderPage: () => {
      const event = resource.value?.status.event;
      return [
        renderPageHeader(`Event ${eventId}`, event && `Revision ${event.revision} · Priority ${event.priority}`),
        !event && isHeld()
          ? renderCallout("warning", "This event awaits a second person's approval. Nothing is in effect yet.")
          : renderResource(resource, (liveEvent) => [
              renderEventPanel(context, resource),
              renderOutlook(context, liveEvent.status),
              renderPanel("Regions", renderRegions(context, liveEvent.status)),
              liveEvent.status.event.steps &&
                renderPanel(
                  liveEvent.status.event.state === "cancelled" ? "Steps, as planned before the cancel" : "Steps",
                  renderSteps(liveEvent.status.event.steps, context.getEventTimeZone(liveEvent.status.event)),
                ),
              renderPanel(
                showsChangesOnly ? "Rounds that changed devices, newest first" : "Rounds, newest first",
                renderRounds(context, liveEvent, showsChangesOnly, roundCount, showMoreRounds),
                renderButton(showsChangesOnly ? "Show all rounds" : "Show changes only", toggleRoundFilter, "small"),
              ),
            ]),
      ];
    },
  };
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function renderOutlook(context, status) {
  const { event, plan, regions: statuses, load_return: loadReturn } = status;
  const missingRegions = formatRegions(status.unreachable_regions, status.unreachable_cells);
  const regions = listCellStatuses(statuses);
  const timeZone = context.getEventTimeZone(event);
  if (plan) {
    const summary = `${formatQuantity(plan.capacity_mw, event.target_mw)} MW can be held to the end · computed ${formatDuration(plan.age_ms)} ago`;
    return renderPanel(
      ["Plan", html.small(summary)],
      [
        renderPlanChart(plan, timeZone, event.load_shape?.max_rebound_mw),
        renderLoadReturn(loadReturn, event.load_shape, false, missingRegions),
      ],
    );
  }
  return (
    regions.some(({ rebound }) => rebound.length > 0) &&
    renderPanel("Rebound", [
      renderReboundChart(
        regions,
        timeZone,
        context.isCenter && regions.length === listCellShares(event).length
          ? event.load_shape?.max_rebound_mw
          : undefined,
      ),
      renderLoadReturn(loadReturn, event.load_shape, true, missingRegions),
    ])
  );
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function renderRegions(context, status) {
  const rows = [...new Set([...Object.keys(status.event.shares_mw), ...status.event.left_out_regions])].map((name) => ({
    name,
    shareMw: status.event.shares_mw[name],
    live: status.regions.find((region) => region.region === name),
  }));
  const scale = status.event.target_mw;
  return renderTable("Regions of the event", rows, [
    ["Region", ({ name }) => html.strong(name)],
    [
      "State",
      ({ name, shareMw, live }) => [
        !live &&
          (shareMw === undefined
            ? renderBadge("warning", "Left out")
            : renderBadge("critical", status.unreachable_regions.includes(name) ? "Cut off" : "No record")),
        live?.is_cancelled_locally || status.event.locally_cancelled_regions.includes(name)
          ? renderBadge("warning", "Cancelled locally")
          : live && renderRegionState(context, status.event, live),
        live?.missing_cells && renderBadge("critical", `Partial, without ${live.missing_cells.join(", ")}`),
        live && status.event.left_out_regions.includes(name) && renderBadge("warning", "Partly left out"),
        status.pending_regions.includes(name) && renderBadge("warning", "Pending"),
      ],
    ],
    ["Share (MW)", ({ shareMw }) => formatQuantity(shareMw, scale), "number"],
    ["Measured (MW)", ({ live }) => formatQuantity(live?.measured_mw, scale), "number"],
    ["± 95% (MW)", ({ live }) => formatQuantity(live?.margin_mw, scale), "number"],
    ["Capacity (MW)", ({ live }) => formatQuantity(live?.capacity_mw, scale), "number"],
    [
      "Commanded (MW)",
      ({ live }) => [
        formatQuantity(live?.commanded_mw, scale),
        live?.command_limit_mw !== undefined && html.small(`limit ${formatQuantity(live.command_limit_mw, scale)}`),
      ],
      "number",
    ],
    ["Selected", ({ live }) => formatNumber(live?.selected_count), "number"],
    ["Commanded", ({ live }) => formatNumber(live?.assigned_count), "number"],
    ["Confirmed", ({ live }) => formatNumber(live?.confirmed_count), "number"],
    ["Curtailed", ({ live }) => formatNumber(live?.curtailed_count), "number"],
    ["Opted out", ({ live }) => formatNumber(live?.opted_out_count), "number"],
  ]);
}

/**
 * @param {Context} context
 * @param {LiveEvent} liveEvent
 * @param {boolean} showsChangesOnly
 * @param {number} maxCount
 * @param {() => void} showMoreRounds
 */
function renderRounds(context, { status: { event }, history }, showsChangesOnly, maxCount, showMoreRounds) {
  const rounds = listCellShares(event)
    .flatMap(({ region, cell }) =>
      history
        .getRounds(cell)
        .filter((round) => !showsChangesOnly || changesDevices(round))
        .slice(-maxCount - 1)
        .map((round) => ({ region, cell, ...round })),
    )
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  const nowMillis = context.getNowMillis();
  return [
    renderTable("Rounds", rounds.slice(0, maxCount), [
      ["Time", (round) => context.getTimeZone(round.region).formatTime(round.time, nowMillis)],
      ["Region", (round) => [round.region, event.cell_shares_mw?.[round.region] && html.small(round.cell)]],
      ["Round", (round) => formatNumber(round.round), "number"],
      ["Revision", (round) => formatNumber(round.revision), "number"],
      ["Target (MW)", (round) => formatQuantity(round.target_mw, event.target_mw), "number"],
      ["Measured (MW)", (round) => formatQuantity(round.measured_mw, event.target_mw), "number"],
      ["± 95% (MW)", (round) => formatQuantity(round.margin_mw, event.target_mw), "number"],
      ["Added", (round) => formatNumber(round.added_count), "number"],
      ["Released", (round) => formatNumber(round.released_count), "number"],
      context.isCenter && [
        "Devices",
        (round) =>
          changesDevices(round)
            ? renderExportButton(
                context,
                "CSV",
                `${event.event_id}-${round.cell}-round-${round.round}.csv`,
                () =>
                  context.api.readFile(
                    encodePath`v1/events/${event.event_id}/regions/${round.region}/rounds/${round.round}/devices?cell=${round.cell}`,
                  ),
                "small",
              )
            : undefined,
      ],
    ]),
    html.div({ class: "panel-footer" }, rounds.length > maxCount && renderButton("Show more", showMoreRounds)),
  ];
}

/** @param {Api.RoundStatus} round */
function changesDevices(round) {
  return round.added_count + round.released_count > 0;
}

/**
 * The event's hard end is that of its last region, so a region without devices is in no ramp before it.
 *
 * @param {Context} context
 * @param {Api.EventSummary} event
 * @param {Api.RegionEventStatus} region
 */
function renderRegionState(context, event, { state, assigned_count: assignedCount }) {
  const hardEnd = assignedCount > 0 ? event.hard_end : new Date(context.getNowMillis()).toISOString();
  return renderEventState(context, { ...event, state, hard_end: hardEnd }, [], assignedCount);
}

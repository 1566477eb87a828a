/** @file The first page: the live events, and the health of the fleet and its regions. */

import { html } from "../core/dom.js";
import {
  formatConstant,
  formatDuration,
  formatNumber,
  formatPercent,
  formatQuantity,
  formatSum,
  formatTarget,
  sumValues,
} from "../core/format.js";
import { assessEvent } from "../model/verdict.js";
import { renderRegionLinks } from "../views/alerts.js";
import {
  renderBadge,
  renderFigures,
  renderLink,
  renderNote,
  renderPageHeader,
  renderPanel,
  renderResource,
  renderTable,
} from "../views/components.js";
import { renderEventPanel } from "../views/event-panel.js";
import { renderEventTable } from "../views/event-table.js";
import { renderNewEventLink } from "./events.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createOverviewPage(context) {
  const { monitor } = context;
  return {
    title: "Overview",
    renderPage: () => {
      const liveEvents = monitor.listLiveEvents();
      const scheduledEvents = monitor.unfinishedEvents.value?.filter((event) => event.state === "scheduled") ?? [];
      return [
        renderPageHeader("Overview", undefined, renderNewEventLink(context)),
        liveEvents.length > 1 && renderPanel("Live events", renderVerdictTable(context)),
        liveEvents.length === 0 &&
          renderPanel(
            "Live events",
            renderResource(monitor.unfinishedEvents, () => renderNote("No event is running.")),
          ),
        html.div(
          { class: "stack" },
          liveEvents.map((resource) =>
            html.div(
              { "data-key": resource.value?.status.event.event_id },
              renderResource(resource, () => renderEventPanel(context, resource)),
            ),
          ),
        ),
        renderPanel(
          context.isCenter ? "Fleet and regions" : "Region",
          renderResource(monitor.health, (health) => renderHealth(context, health.regions)),
        ),
        scheduledEvents.length > 0 && renderPanel("Scheduled", renderEventTable(context, "Scheduled", scheduledEvents)),
      ];
    },
  };
}

/** @param {Context} context */
function renderVerdictTable(context) {
  const rows = context.monitor.listLiveEvents().flatMap((resource) => {
    const { value } = resource;
    return value ? [{ ...value.status, verdict: assessEvent(value, resource.isStale(), context.getNowMillis()) }] : [];
  });
  return renderTable("Live events", rows, [
    ["Event", ({ event }) => renderLink(event.name ?? event.event_id, "event", { event: event.event_id }), "wrap"],
    ["Verdict", ({ verdict }) => renderBadge(verdict.tone, verdict.headline)],
    ["Detail", ({ verdict }) => verdict.detail, "wrap"],
    [
      "Measured",
      (row) =>
        `${formatQuantity(row.unmeasured_regions.length > 0 ? undefined : row.measured_mw, row.event.target_mw)} MW`,
      "number",
    ],
    ["Target", ({ event }) => formatTarget(event.target_mw), "number"],
  ]);
}

/**
 * @param {Context} context
 * @param {Api.ClusterHealthRegion[]} regions
 */
function renderHealth(context, regions) {
  const showsCells = context.hasPermission("administer");
  const rows = regions.flatMap((region) => [region, ...(showsCells ? (region.cells ?? []) : [])]);
  const readyCount = regions.filter((region) => region.state === "ready").length;
  const reachableRegions = regions.filter((region) => region.state !== "unreachable");
  const deviceCount = sumValues(reachableRegions, (region) => region.device_count);
  const onlineCount = sumValues(reachableRegions, (region) => region.online_count);
  /** @type {(region: Api.ClusterHealthRegion, text: string) => Element} */
  const markIfStale = (region, text) => html.span({ class: region.state === "unreachable" && "stale-value" }, text);
  return [
    context.isCenter &&
      renderFigures([
        ["Regions ready", `${readyCount} of ${regions.length}`],
        ["Enrolled", formatSum(regions.map((region) => region.device_count)), "devices"],
        [
          reachableRegions.length < regions.length ? "Online, partial" : "Online",
          formatSum(regions.map((region) => (region.state === "unreachable" ? undefined : region.online_count))),
          `${formatPercent(onlineCount, deviceCount)} heard in the last 90 s`,
        ],
        ["Exempt", formatSum(regions.map((region) => region.exempt_count)), "devices"],
        ["Opted out", formatSum(regions.map((region) => region.opted_out_count)), "devices"],
      ]),
    renderTable("Regions", rows, [
      ["Region", (region) => (region.cell ? html.small(`Cell ${region.cell}`) : html.strong(region.region))],
      ["State", (region) => renderRegionState(context, region)],
      ["Enrolled", (region) => markIfStale(region, formatNumber(region.device_count)), "number"],
      ["Online", (region) => markIfStale(region, formatNumber(region.online_count)), "number"],
      [
        "Online share",
        (region) => markIfStale(region, formatPercent(region.online_count, region.device_count)),
        "number",
      ],
      ["Exempt", (region) => markIfStale(region, formatNumber(region.exempt_count)), "number"],
      ["Opted out", (region) => markIfStale(region, formatNumber(region.opted_out_count)), "number"],
      ["Epoch", (region) => formatNumber(region.epoch), "number"],
      ["Time zone", (region) => context.getTimeZone(region.region).id],
      context.isCenter && [
        "Local control",
        (region) => (region.cell ? undefined : renderRegionLinks(context, region.region)),
      ],
    ]),
  ];
}

/**
 * @param {Context} context
 * @param {Api.ClusterHealthRegion} region
 */
function renderRegionState(context, region) {
  if (region.state === "ready") {
    return context.monitor.isBehind(region) ? renderBadge("warning", "Changes pending") : renderBadge("good", "Ready");
  }
  if (region.state !== "unreachable") {
    return renderBadge(region.state === "needs_rebuild" ? "critical" : "warning", formatConstant(region.state));
  }
  const age = region.last_contact && formatDuration(context.getNowMillis() - Date.parse(region.last_contact));
  return renderBadge("critical", age ? `Cut off; figures ${age} old` : "Cut off");
}

/** @file The charts of an event's plan, and of its measured rebound. */

import { html } from "../core/dom.js";
import { Chart, renderLegend } from "./chart.js";

/** @import { TimeZone } from "../core/time-zone.js" */
/** @import { Point } from "./chart.js" */

/**
 * @param {Api.Plan} plan
 * @param {TimeZone} timeZone
 * @param {number} [maxReboundMw]
 */
export function renderPlanChart(
  { intervals, has_shortfall: hasShortfall, sustainable_until: until },
  timeZone,
  maxReboundMw,
) {
  const [first, last] = [intervals[0], intervals.at(-1)];
  if (!first || !last) {
    return undefined;
  }
  const values = intervals.flatMap((interval) => [interval.target_mw, interval.shed_mw]);
  const chart = new Chart(Date.parse(first.start), Date.parse(last.end), [...values, -(maxReboundMw ?? 0)]);
  /** @type {(field: "target_mw" | "shed_mw") => Point[]} */
  const listPoints = (field) =>
    intervals.flatMap((interval) => [
      [Date.parse(interval.start), interval[field]],
      [Date.parse(interval.end), interval[field]],
    ]);
  const targetEnd = intervals.findLast((interval) => interval.target_mw > 0)?.end ?? until;
  return html.div(
    { class: "chart" },
    renderLegend([
      ["target", maxReboundMw === undefined ? "Target" : "Target; below 0, the rebound limit"],
      ["planned", "Planned shed; below 0, the rebound"],
      hasShortfall && ["shortfall", "Not sustainable"],
    ]),
    chart.renderPlot("Target and planned MW over time", "MW", timeZone, [
      hasShortfall && chart.renderPeriod("shortfall", Date.parse(until), Date.parse(targetEnd)),
      chart.renderLines("planned", [listPoints("shed_mw")]),
      chart.renderLines("target", [
        listPoints("target_mw"),
        ...listLimitLines(maxReboundMw, Date.parse(targetEnd), Date.parse(last.end)),
      ]),
    ]),
  );
}

/**
 * Draws one line per region, with gaps where its shed was unknown.
 *
 * @param {Api.RegionEventStatus[]} regions at least one has a rebound measurement
 * @param {TimeZone} timeZone
 * @param {number} [maxReboundMw] which the regions share as they share the target
 */
export function renderReboundChart(regions, timeZone, maxReboundMw) {
  /** @type {Point[][]} */
  const segments = [];
  for (const { rebound } of regions) {
    segments.push([]);
    for (const { time, measured_mw: measuredMw } of rebound) {
      if (measuredMw === undefined) {
        segments.push([]);
      } else {
        segments.at(-1)?.push([Date.parse(time), measuredMw]);
      }
    }
  }
  const times = regions.flatMap(({ rebound }) => rebound.map(({ time }) => Date.parse(time)));
  const targetMw = regions.reduce((sum, region) => sum + region.share_mw, 0);
  const limits = regions.flatMap((region) =>
    listLimitLines(
      maxReboundMw && targetMw > 0 ? (maxReboundMw * region.share_mw) / targetMw : undefined,
      Math.min(...times),
      Math.max(...times),
    ),
  );
  const values = [...segments, ...limits].flat().map(([, measuredMw]) => measuredMw);
  const chart = new Chart(Math.min(...times), Math.max(...times), values);
  return html.div(
    { class: "chart" },
    renderLegend([
      ["measured", "Measured shed of each region; below 0, the rebound"],
      limits.length > 0 && ["target", "Each region's part of the rebound limit"],
    ]),
    chart.renderPlot("Measured MW of each region since the event stopped", "MW", timeZone, [
      chart.renderLines("measured", segments),
      limits.length > 0 && chart.renderLines("target", limits),
    ]),
  );
}

/**
 * @param {number | undefined} limitMw
 * @param {number} startMillis
 * @param {number} endMillis
 * @returns {Point[][]}
 */
function listLimitLines(limitMw, startMillis, endMillis) {
  return limitMw === undefined ? [] : [[startMillis, endMillis].map((timeMillis) => [timeMillis, -limitMw])];
}

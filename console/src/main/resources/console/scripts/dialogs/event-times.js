/** @file The times of an event in each of its regions' zones, for a confirmation. */

import { html } from "../core/dom.js";
import { formatNames } from "../core/format.js";
import { renderTable } from "../views/components.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {string[]} regions
 * @param {{ start: string, end: string, hard_end: string }} times
 */
export function renderEventTimes(context, regions, times) {
  const zones = [...Map.groupBy(regions, (region) => context.getTimeZone(region).id)].map(([id, names]) => ({
    label: [id, html.small(formatNames("region", names))],
    timeZone: context.getTimeZone(names[0] ?? ""),
  }));
  return renderTable("Times", zones, [
    ["Time zone", (zone) => zone.label],
    ["Start", (zone) => zone.timeZone.formatDateTime(times.start)],
    ["End", (zone) => zone.timeZone.formatDateTime(times.end)],
    ["Hard end", (zone) => html.strong(zone.timeZone.formatDateTime(times.hard_end))],
  ]);
}

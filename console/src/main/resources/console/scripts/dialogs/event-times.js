/** @file The times of an event in each of its regions' zones, for a confirmation. */

import { html } from "../core/dom.js";
import { formatDuration, formatNames } from "../core/format.js";
import { CLOCK_TOLERANCE_MILLIS, getRampInStartMillis } from "../model/event-schedule.js";
import { renderCallout, renderTable } from "../views/components.js";

/** @import { Context } from "../core/context.js" */

/**
 * Renders `times`, and warns if devices are curtailed before the start.
 *
 * @param {Context} context
 * @param {string[]} regions
 * @param {{ start: string, end: string, hard_end: string, ramp_in_s: number, earliest_command: string }} times
 * @param {{ start: string, end: string, hard_end: string }} [presentTimes] those that an amendment replaces
 */
export function renderEventTimes(context, regions, times, presentTimes = times) {
  const zones = [...Map.groupBy(regions, (region) => context.getTimeZone(region).id)].map(([id, names]) => ({
    label: [id, html.small(formatNames("region", names))],
    timeZone: context.getTimeZone(names[0] ?? ""),
  }));
  const nowMillis = context.getNowMillis();
  const isScheduled = Date.parse(times.start) > nowMillis + CLOCK_TOLERANCE_MILLIS;
  const beginMillis = Date.parse(times.earliest_command);
  /** @type {(key: "start" | "end" | "hard_end") => (zone: (typeof zones)[number]) => import("../core/dom.js").Child} */
  const renderTime =
    (key) =>
    ({ timeZone }) => [
      key === "hard_end" ? html.strong(timeZone.formatDateTime(times[key])) : timeZone.formatDateTime(times[key]),
      presentTimes[key] !== times[key] && html.small(`now ${timeZone.formatDateTime(presentTimes[key])}`),
    ];
  const table = renderTable("Times", zones, [
    ["Time zone", (zone) => zone.label],
    isScheduled && [
      "Earliest command",
      (zone) => html.strong(beginMillis > nowMillis ? zone.timeZone.formatDateTime(beginMillis) : "Now"),
    ],
    ["Start", renderTime("start")],
    ["End", renderTime("end")],
    ["Hard end", renderTime("hard_end")],
  ]);
  const rampIn = `The ramp-in of ${formatDuration(times.ramp_in_s * 1000)}`;
  return [
    table,
    isScheduled &&
      times.ramp_in_s > 0 &&
      (getRampInStartMillis(times) > nowMillis
        ? renderCallout("neutral", `${rampIn} curtails devices before the start.`)
        : renderCallout("warning", `${rampIn} includes the present time, so devices are curtailed from now on.`)),
  ];
}

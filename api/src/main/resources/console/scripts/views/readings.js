/** @file A device's metered energy and baseline in each interval of an event and its rebound period. */

import { html } from "../core/dom.js";
import { formatCount, formatNumber } from "../core/format.js";
import { Chart, renderLegend } from "./chart.js";
import { renderNote, renderPanel, renderTable } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Point } from "./chart.js" */

/** @type {[bit: number, label: string][]} */
const READING_FLAGS = [
  [2, "Conflict"],
  [4, "Impossible"],
  [8, "Corrected"],
];

/**
 * @param {Context} context
 * @param {Api.DeviceProof} proof
 * @param {Api.RegionalManifest} manifest
 */
export function renderReadings(context, { readings, baseline_wh: baselines }, { parameters, region }) {
  const timeZone = context.getTimeZone(region);
  const intervalMillis = parameters.interval_seconds * 1000;
  const startMillis = Date.parse(parameters.window_start);
  const endMillis = Date.parse(parameters.window_end);
  const indexesByOffset = new Map(readings.interval_offsets.map((offset, index) => [offset, index]));
  const intervals = baselines
    .map((baselineWh, offset) => {
      const index = indexesByOffset.get(offset) ?? -1;
      return {
        timeMillis: startMillis + offset * intervalMillis,
        baselineWh: /** @type {number | null} */ (baselineWh) ?? undefined,
        meteredWh: readings.energy_wh[index],
        flags: READING_FLAGS.filter(([bit]) => (readings.flags[index] ?? 0) & bit).map(([, label]) => label),
      };
    })
    .filter(({ timeMillis, meteredWh }) => timeMillis < endMillis || meteredWh !== undefined);
  const chart = new Chart(
    startMillis,
    (intervals.at(-1)?.timeMillis ?? startMillis) + intervalMillis,
    intervals.flatMap(({ baselineWh, meteredWh }) => [baselineWh ?? 0, meteredWh ?? 0]),
  );
  /** @type {(key: "baselineWh" | "meteredWh") => Point[][]} */
  const getSteps = (key) =>
    intervals.map(({ timeMillis, [key]: value }) =>
      value === undefined
        ? []
        : [
            [timeMillis, value],
            [timeMillis + intervalMillis, value],
          ],
    );
  const historyCount = readings.interval_offsets.filter((offset) => offset < 0).length;
  return renderPanel("Readings", [
    html.div(
      { class: "chart" },
      renderLegend([
        ["target", "Baseline"],
        ["measured", "Metered"],
        ["interval", "Event window"],
      ]),
      chart.renderPlot("Metered energy and baseline of each interval", "Wh", timeZone, [
        chart.renderPeriod("interval period", startMillis, endMillis),
        chart.renderLines("target", getSteps("baselineWh")),
        chart.renderLines("measured", getSteps("meteredWh")),
      ]),
    ),
    html.div(
      { class: "scrolling" },
      renderTable("Readings", intervals, [
        ["Interval start", ({ timeMillis }) => timeZone.formatDateTime(timeMillis)],
        ["Period", ({ timeMillis }) => (timeMillis < endMillis ? "Event" : "Rebound")],
        ["Baseline (Wh)", ({ baselineWh }) => formatNumber(baselineWh, 1), "number"],
        ["Metered (Wh)", ({ meteredWh }) => formatNumber(meteredWh), "number"],
        ["Flags", ({ flags, meteredWh }) => (meteredWh === undefined ? "Missing" : flags.join(", ") || undefined)],
      ]),
    ),
    historyCount > 0 && renderNote(`The proof file also has ${formatCount(historyCount, "earlier reading")}.`),
  ]);
}

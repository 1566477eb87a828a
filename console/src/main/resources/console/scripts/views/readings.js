/** @file A device's metered energy and baseline in each interval of an event and its rebound period. */

import { html } from "../core/dom.js";
import { formatCount, formatNumber, sumValues } from "../core/format.js";
import { listProofIntervals } from "../model/proof-intervals.js";
import { Chart, renderLegend } from "./chart.js";
import { renderFigures, renderNote, renderPanel, renderTable } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Point } from "./chart.js" */

/**
 * @param {Context} context
 * @param {Api.DeviceProof} proof
 * @param {Api.RegionalManifest} manifest
 */
export function renderReadings(context, proof, { parameters, region }) {
  const timeZone = context.getTimeZone(region);
  const intervalMillis = parameters.interval_seconds * 1000;
  const startMillis = Date.parse(parameters.window_start);
  const endMillis = Date.parse(parameters.window_end);
  const intervals = listProofIntervals(proof, parameters);
  const sumWh = sumValues(intervals, ({ period, shedWh }) => (period === "Event" ? shedWh : 0));
  const rampSumWh = sumValues(intervals, ({ shedWh }) => shedWh) - sumWh;
  const handoverWh = Number(/^handover (-?\d+)\/1000$/.exec(proof.row.adjustment)?.[1] ?? 0) / 1000;
  const chart = new Chart(
    intervals.find(({ period }) => period === "Event")?.timeMillis ?? startMillis,
    intervals.at(-1)?.endMillis ?? startMillis + intervalMillis,
    intervals.flatMap(({ baselineWh, meteredWh }) => [baselineWh ?? 0, meteredWh ?? 0]),
  );
  /** @type {(key: "baselineWh" | "meteredWh") => Point[][]} */
  const getSteps = (key) =>
    intervals.map(({ timeMillis, endMillis: untilMillis, [key]: value }) =>
      value === undefined
        ? []
        : [
            [timeMillis, value],
            [untilMillis, value],
          ],
    );
  const historyCount = proof.readings.interval_offsets.filter((offset) => offset < 0).length;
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
        ["Period", ({ period }) => period],
        ["Baseline (Wh)", ({ baselineWh }) => formatNumber(baselineWh, 1), "number"],
        ["Metered (Wh)", ({ meteredWh }) => formatNumber(meteredWh), "number"],
        ["Shed (Wh)", ({ shedWh }) => formatNumber(shedWh, 1), "number"],
        ["Notes", ({ notes }) => notes.join(", ") || undefined],
      ]),
    ),
    renderFigures([
      ["Sum of the intervals", `${formatNumber(sumWh, 1)} Wh`, "of the event window"],
      ["Shed", `${formatNumber(proof.row.shed_wh)} Wh`, "rounded to an adjacent whole Wh"],
      ["Sum of the ramps", `${formatNumber(rampSumWh, 1)} Wh`],
    ]),
    proof.row.participant.treated &&
      renderNote(
        "A selected device is credited for the whole window, also before its curtailment and after its release, whatever the cause. Its rebound within the window therefore lowers its shed.",
      ),
    handoverWh !== 0 &&
      renderNote(
        `The shed includes ${formatNumber(handoverWh, 1)} Wh for the intervals in which the device passed between two events.`,
      ),
    historyCount > 0 && renderNote(`The proof file also has ${formatCount(historyCount, "earlier reading")}.`),
  ]);
}

/** @file The chart of an event's target and measured shed, above the devices that its rounds added and released. */

import { html, svg } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { formatRegions } from "../model/cells.js";
import { createEventSeries } from "../model/event-series.js";
import { Chart, renderLegend } from "./chart.js";
import { renderNote } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { EventSample } from "../model/event-series.js" */
/** @import { LiveEvent } from "../model/monitor.js" */
/** @import { Point } from "./chart.js" */

const MINIMUM_SPAN_MILLIS = 120_000;

/**
 * @param {Context} context
 * @param {LiveEvent} liveEvent
 */
export function renderEventChart(context, liveEvent) {
  const { event } = liveEvent.status;
  const samples = createEventSeries(liveEvent);
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last) {
    const { unreachable_regions: regions, unreachable_cells: cells } = liveEvent.status;
    return renderNote(
      regions.length > 0
        ? `The rounds are unknown: no answer from ${formatRegions(regions, cells)}.`
        : "No round has run.",
    );
  }
  const isActive = event.state === "active";
  const nowMillis = Math.max(last.timeMillis, isActive ? context.getNowMillis() : 0);
  const chart = new Chart(first.timeMillis, Math.max(nowMillis, first.timeMillis + MINIMUM_SPAN_MILLIS), [
    event.target_mw,
    ...samples.flatMap((sample) => [sample.targetMw, getPoint(sample, -1)[1], getPoint(sample, 1)[1]]),
  ]);
  /** @type {Point[]} */
  const targetSteps = samples.flatMap((sample, index) => [
    [sample.timeMillis, sample.targetMw],
    [samples[index + 1]?.timeMillis ?? nowMillis, sample.targetMw],
  ]);
  if (isActive) {
    targetSteps.push([nowMillis, event.target_mw]);
  }
  const completeRuns = findRuns(samples, true);
  const partialRuns = findRuns(samples, false);
  const timeZone = context.getEventTimeZone(event);
  return html.div(
    { class: "chart" },
    renderLegend([
      ["target", "Target"],
      ["measured", "Measured"],
      ["interval", "95% interval"],
      partialRuns.length > 0 && ["partial", "Total unknown; measured regions only"],
      ["added", "Devices added"],
      ["released", "Devices released"],
    ]),
    chart.renderPlot(`Target and measured MW of event ${event.event_id} over time`, "MW", timeZone, [
      chart.renderLines(
        "interval",
        completeRuns.map((run) => [...getPoints(run, 1), ...getPoints(run, -1).reverse()]),
      ),
      chart.renderLines("target", [targetSteps]),
      chart.renderLines(
        "partial",
        partialRuns.map((run) => getPoints(run, 0)),
      ),
      chart.renderLines(
        "measured",
        completeRuns.map((run) => getPoints(run, 0)),
      ),
    ]),
    renderRoundBars(chart, samples),
  );
}

/**
 * Returns the runs of successive samples that have a measurement and the given completeness.
 *
 * @param {EventSample[]} samples
 * @param {boolean} isComplete
 */
function findRuns(samples, isComplete) {
  /** @type {EventSample[][]} */
  const runs = [];
  samples.forEach((sample, index) => {
    if (sample.measuredMw !== undefined && sample.isComplete === isComplete) {
      const run = runs.at(-1);
      if (run && run.at(-1) === samples[index - 1] && !sample.followsGap) {
        run.push(sample);
      } else {
        runs.push([sample]);
      }
    }
  });
  return runs;
}

/**
 * @param {EventSample} sample
 * @param {-1 | 0 | 1} side the lower limit of the interval, the measurement, or the upper limit
 * @returns {Point}
 */
function getPoint(sample, side) {
  return [sample.timeMillis, (sample.measuredMw ?? 0) + side * sample.marginMw];
}

/**
 * @param {EventSample[]} samples
 * @param {-1 | 0 | 1} side
 */
function getPoints(samples, side) {
  return samples.map((sample) => getPoint(sample, side));
}

/**
 * The scale is the square root of the count, because the first round is a hundred times larger than the others.
 *
 * @param {Chart} chart
 * @param {EventSample[]} samples
 */
function renderRoundBars(chart, samples) {
  const maxCount = Math.max(1, ...samples.flatMap((sample) => [sample.addedCount, sample.releasedCount]));
  return svg.svg(
    { class: "rounds", role: "img", "aria-label": "Devices added and released by each round" },
    svg.text({ x: -8, y: "50%", dy: 4, "text-anchor": "end" }, "Rounds"),
    svg.line({ class: "grid", x2: "100%", y1: "50%", y2: "50%" }),
    samples.map(({ timeMillis, addedCount, releasedCount }) => {
      const x = `${chart.getX(timeMillis)}%`;
      /** @type {(className: string, signedCount: number) => Element} */
      const renderBar = (className, signedCount) => {
        const height = Math.sign(signedCount) * (5 + 45 * Math.sqrt(Math.abs(signedCount) / maxCount));
        return svg.line({ class: className, x1: x, x2: x, y1: "50%", y2: `${(50 - height).toFixed(1)}%` });
      };
      return svg.g(
        svg.title(`${formatNumber(addedCount)} added, ${formatNumber(releasedCount)} released`),
        svg.circle({ cx: x, cy: "50%", r: 1.5 }),
        renderBar("added", addedCount),
        renderBar("released", -releasedCount),
      );
    }),
  );
}

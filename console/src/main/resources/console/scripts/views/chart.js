/** @file Axes and paths of a time chart. Coordinates are percentages, so a chart fits any size without a redraw. */

import { html, svg } from "../core/dom.js";
import { formatNumber } from "../core/format.js";

/** @import { Child } from "../core/dom.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

/** @typedef {[timeMillis: number, value: number]} Point */

const MAX_TIME_TICK_COUNT = 7;
const TIME_STEPS_SECONDS = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14_400, 21_600, 43_200, 86_400, 604_800];

export class Chart {
  #startMillis;
  #spanMillis;
  #step;
  #minimum;
  #maximum;

  /**
   * @param {number} startMillis
   * @param {number} endMillis
   * @param {number[]} values the value axis covers these and zero
   */
  constructor(startMillis, endMillis, values) {
    this.#startMillis = startMillis;
    this.#spanMillis = Math.max(1, endMillis - startMillis);
    const low = values.reduce((least, value) => Math.min(least, value), 0);
    const high = values.reduce((greatest, value) => Math.max(greatest, value), 0.001);
    const minimumStep = (high - low) / 5;
    const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
    this.#step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
    this.#minimum = low - (low < 0 ? 0.04 * (high - low) : 0);
    this.#maximum = high + 0.1 * (high - low);
  }

  /** @param {number} timeMillis */
  getX(timeMillis) {
    return Number(((100 * (timeMillis - this.#startMillis)) / this.#spanMillis).toFixed(2));
  }

  /** @param {number} value */
  getY(value) {
    return Number(((100 * (this.#maximum - value)) / (this.#maximum - this.#minimum)).toFixed(2));
  }

  /**
   * Renders one unbroken line per segment. A segment of one point is a dot.
   *
   * @param {string} className
   * @param {Point[][]} segments
   */
  renderLines(className, segments) {
    const subpaths = segments
      .filter((points) => points.length > 0)
      .map((points) => `M${points.map(([time, value]) => `${this.getX(time)},${this.getY(value)}`).join("L")}h0`);
    return svg.path({ class: className, d: subpaths.join("") });
  }

  /**
   * @param {string} className
   * @param {number} startMillis
   * @param {number} endMillis
   */
  renderPeriod(className, startMillis, endMillis) {
    return svg.path({
      class: className,
      d: `M${this.getX(startMillis)},0H${this.getX(endMillis)}V100H${this.getX(startMillis)}`,
    });
  }

  /**
   * @param {string} description the chart's accessible name
   * @param {string} unit
   * @param {TimeZone} timeZone
   * @param {Child} paths from `renderLines` and `renderPeriod`
   */
  renderPlot(description, unit, timeZone, paths) {
    return svg.svg(
      { class: "plot", role: "img", "aria-label": description },
      svg.text({ x: -8, y: -8, "text-anchor": "end" }, unit),
      svg.text({ x: "100%", y: "100%", dy: 29, "text-anchor": "end" }, timeZone.id),
      svg.g(this.#renderValueAxis()),
      svg.g(this.#renderTimeAxis(timeZone)),
      svg.svg({ viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths),
    );
  }

  #renderValueAxis() {
    const fractionDigitCount = Math.max(0, -Math.floor(Math.log10(this.#step)));
    return listMultiples(this.#step, this.#minimum, this.#maximum).map((value) => {
      const y = `${this.getY(value)}%`;
      return [
        svg.line({ class: value === 0 ? "axis" : "grid", x2: "100%", y1: y, y2: y }),
        svg.text({ x: -8, y, dy: 4, "text-anchor": "end" }, formatNumber(value, fractionDigitCount)),
      ];
    });
  }

  /** @param {TimeZone} timeZone */
  #renderTimeAxis(timeZone) {
    const minimumStepSeconds = this.#spanMillis / 1000 / MAX_TIME_TICK_COUNT;
    const stepSeconds = TIME_STEPS_SECONDS.find((step) => step >= minimumStepSeconds) ?? minimumStepSeconds;
    const offsetMillis = timeZone.getOffsetMillis(this.#startMillis);
    const localStartMillis = this.#startMillis + offsetMillis;
    return listMultiples(stepSeconds * 1000, localStartMillis, localStartMillis + this.#spanMillis).map((local) => {
      const x = `${this.getX(local - offsetMillis)}%`;
      const text = timeZone.formatLocal(local - offsetMillis).replace("T", " ");
      const label = text.slice(stepSeconds >= 14_400 ? 5 : 11, stepSeconds >= 60 ? 16 : 19);
      return [
        svg.line({ class: "grid", x1: x, x2: x, y2: "100%" }),
        svg.text({ x, y: "100%", dy: 16, "text-anchor": "middle" }, label),
      ];
    });
  }
}

/** @param {([className: string, label: string] | false)[]} entries */
export function renderLegend(entries) {
  return html.ul(
    { class: "legend" },
    entries.map((entry) => entry && html.li({ class: entry[0] }, entry[1])),
  );
}

/**
 * @param {number} step
 * @param {number} minimum
 * @param {number} maximum
 */
function listMultiples(step, minimum, maximum) {
  const first = Math.ceil(minimum / step);
  return Array.from({ length: Math.floor(maximum / step) - first + 1 }, (_, index) => (first + index) * step);
}

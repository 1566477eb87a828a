/** @file The capacity of an event from each of the next 48 hours. */

import { html } from "../core/dom.js";
import { formatConstant, formatDuration, formatNumber, formatQuantity } from "../core/format.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { Chart, renderLegend } from "../views/chart.js";
import {
  renderCallout,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderResource,
  renderTable,
} from "../views/components.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { TimeZone } from "../core/time-zone.js" */
/** @import { Point } from "../views/chart.js" */

/** @typedef {Api.Forecast["hours"][number]} Hour */

const REFRESH_INTERVAL_MILLIS = 300_000;
const DEVICE_TYPES = ["thermostat", "water_heater", "battery", "ev_charger"];
const DURATION_HOURS = [2, 3, 4, 6];

/** @type {[text: string, isAffected: (hour: Hour) => boolean][]} */
const CAVEATS = [
  ["Without a day of readings, so with a constant load", (hour) => !hour.has_load_history],
  ["Without weather for some hours", (hour) => hour.temperature_c === undefined],
  ["Not measured by an earlier event", (hour) => hour.unmeasured_fraction > 0.1],
  ["At the limit on commanded load in some hours", (hour) => hour.is_command_limited],
];

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters those of the API
 * @returns {Page}
 */
export function createForecastPage(context, parameters) {
  /** @type {() => Promise<Api.Forecast>} */
  const fetchForecast = () => context.api.readJson(`v1/forecast?${parameters}`);
  const resource = context.createResource(fetchForecast, REFRESH_INTERVAL_MILLIS);
  const region = parameters.get("region");
  const timeZone = region ? context.getTimeZone(region) : context.timeZone;
  /** @type {(name: string, defaultLabel: string, choices: [value: string, label: string][]) => ReturnType<typeof html.span>} */
  const renderChoices = (name, defaultLabel, choices) =>
    html.span(
      [["", defaultLabel], ...choices].map(([value = "", label = ""], index) => {
        const chosen = [...parameters].filter(([key]) => key !== name).concat(value ? [[name, value]] : []);
        const isCurrent = (parameters.get(name) ?? "") === value;
        return [
          index > 0 && " · ",
          isCurrent ? html.strong(label) : renderLink(label, "forecast", Object.fromEntries(chosen)),
        ];
      }),
    );
  const retryForecast = () => {
    const hasRecoveredRegion = context.monitor.health.value?.regions.some(
      (health) => health.state === "ready" && resource.value?.unreachable_regions.includes(health.region),
    );
    return (resource.error || hasRecoveredRegion) && resource.refreshAfter(SLOW_INTERVAL_MILLIS);
  };
  return {
    title: "Forecast",
    resources: [resource, { refreshValue: retryForecast }],
    renderPage: () => [
      renderPageHeader("Forecast", "The highest target that an event from each hour could hold to its end."),
      renderPanel(
        "Event",
        renderProperties([
          [
            "Region",
            renderChoices(
              "region",
              "All regions",
              context.session.regions.map((site) => [site.region, site.region]),
            ),
          ],
          [
            "Device type",
            renderChoices(
              "device_type",
              "All types",
              DEVICE_TYPES.map((type) => [type, formatConstant(type)]),
            ),
          ],
          [
            "Duration",
            renderChoices(
              "duration_s",
              "1 hour",
              DURATION_HOURS.map((hours) => [String(hours * 3600), `${hours} hours`]),
            ),
          ],
        ]),
      ),
      renderResource(resource, (forecast) => [
        renderCaveats(forecast),
        renderPanel(
          ["Capacity", html.small(`computed ${formatDuration(resource.getAgeMillis())} ago`)],
          [renderChart(forecast.hours, timeZone), renderHours(forecast.hours, timeZone)],
        ),
      ]),
    ],
  };
}

/** @param {Api.Forecast} forecast */
function renderCaveats({ regions, unreachable_regions: unreachable }) {
  return [
    unreachable.length > 0 && renderCallout("critical", `Unreachable, and omitted: ${unreachable.join(", ")}`),
    CAVEATS.map(([text, isAffected]) => {
      const names = regions.filter(({ hours }) => hours.some(isAffected)).map(({ region }) => region);
      return names.length > 0 && renderCallout("warning", `${text}: ${names.join(", ")}`);
    }),
  ];
}

/**
 * @param {Hour[]} hours
 * @param {TimeZone} timeZone
 */
function renderChart(hours, timeZone) {
  const times = hours.map((hour) => Date.parse(hour.start));
  if (times.length === 0) {
    return undefined;
  }
  const chart = new Chart(
    Math.min(...times),
    Math.max(...times),
    hours.map((hour) => hour.p90_mw),
  );
  /** @type {(field: "p10_mw" | "p50_mw" | "p90_mw") => Point[]} */
  const listPoints = (field) => hours.map((hour) => [Date.parse(hour.start), hour[field]]);
  return html.div(
    { class: "chart" },
    renderLegend([
      ["measured", "P50"],
      ["interval", "P10 to P90"],
    ]),
    chart.renderPlot("Forecast capacity by the event's start", "MW", timeZone, [
      chart.renderLines("interval", [[...listPoints("p10_mw"), ...listPoints("p90_mw").reverse()]]),
      chart.renderLines("measured", [listPoints("p50_mw")]),
    ]),
  );
}

/**
 * @param {Hour[]} hours
 * @param {TimeZone} timeZone
 */
function renderHours(hours, timeZone) {
  return renderTable("Capacity by hour", hours, [
    ["Start", (hour) => timeZone.formatDateTime(hour.start)],
    ["P10 (MW)", (hour) => formatQuantity(hour.p10_mw)],
    ["P50 (MW)", (hour) => formatQuantity(hour.p50_mw)],
    ["P90 (MW)", (hour) => formatQuantity(hour.p90_mw)],
    hours.some((hour) => hour.temperature_c !== undefined) && [
      "Temperature (°C)",
      (hour) => formatNumber(hour.temperature_c, 1),
    ],
  ]);
}

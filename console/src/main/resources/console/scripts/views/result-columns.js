/** @file The columns that every table of result versions has. */

import { html } from "../core/dom.js";
import {
  formatConstant,
  formatCount,
  formatKilowattHours,
  formatNumber,
  formatPercent,
  UNKNOWN,
} from "../core/format.js";
import { renderBadge, renderHash } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Column } from "./components.js" */

/**
 * @param {Context} context
 * @returns {Column<Api.EventManifestPublishedManifest | Api.RegionalManifestPublishedManifest>[]}
 */
export function createVersionColumns(context) {
  return [
    [
      "Stage",
      ({ manifest }) => [
        renderBadge(manifest.stage === "provisional" ? "neutral" : "good", formatConstant(manifest.stage)),
        "missing_regions" in manifest &&
          manifest.missing_regions.length > 0 &&
          renderBadge("critical", `Lacks ${manifest.missing_regions.join(", ")}`),
      ],
    ],
    [
      "Shed (kWh), 95% interval",
      ({ manifest: { totals } }) => [formatKilowattHours(totals.shed_wh), html.small(formatInterval(totals))],
      "number",
    ],
    ["Coverage", ({ manifest }) => describeCoverage(manifest.totals).map((text) => html.small(text)), "wrap"],
    ["Devices", ({ manifest }) => formatNumber(manifest.totals.treated_count), "number"],
    [
      "Published, hash",
      ({ manifest, hash }) => [context.timeZone.formatDateTime(manifest.published_at), html.small(renderHash(hash))],
    ],
  ];
}

/**
 * A method without a control group has no standard error, which is not an error of zero.
 *
 * @param {Api.ResultTotals} totals
 */
export function formatInterval(totals) {
  return totals.standard_error_wh > 0 || (totals.degrees_of_freedom ?? 0) > 0
    ? `${formatKilowattHours(totals.shed_low_wh)} to ${formatKilowattHours(totals.shed_high_wh)}`
    : UNKNOWN;
}

/**
 * Returns what a total and its interval rest on.
 *
 * @param {Api.ResultTotals} totals of format version 1 have no coverage
 */
export function describeCoverage({ coverage, missing_interval_count: missingCount }) {
  if (!coverage) {
    return [formatCount(missingCount, "missing interval")];
  }
  return [
    coverage.expected_interval_count > 0 &&
      `${formatPercent(coverage.measured_interval_count, coverage.expected_interval_count)} of intervals measured`,
    coverage.unfinished_interval_count > 0 && "The last interval had not ended",
    coverage.estimated_shed_wh !== 0 && `${formatKilowattHours(coverage.estimated_shed_wh)} kWh estimated from runtime`,
    coverage.overrun_shed_wh !== undefined &&
      `${formatKilowattHours(coverage.overrun_shed_wh)} kWh after the window, from devices that had missed their release`,
    coverage.no_margin_device_count > 0 &&
      `No 95% interval for ${formatKilowattHours(coverage.no_margin_shed_wh)} kWh of ${formatCount(coverage.no_margin_device_count, "device")}`,
  ].filter((text) => text !== false);
}

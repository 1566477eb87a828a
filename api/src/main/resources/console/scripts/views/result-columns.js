/** @file The columns that every table of result versions has. */

import { formatConstant, formatKilowattHours, formatNumber, UNKNOWN } from "../core/format.js";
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
    ["Shed (kWh)", ({ manifest }) => formatKilowattHours(manifest.totals.shed_wh), "number"],
    ["95% interval (kWh)", ({ manifest }) => formatInterval(manifest.totals), "number"],
    ["Devices", ({ manifest }) => formatNumber(manifest.totals.treated_count), "number"],
    ["Published", ({ manifest }) => context.timeZone.formatDateTime(manifest.published_at)],
    ["Hash", ({ hash }) => renderHash(hash)],
  ];
}

/**
 * A method without a control group has no standard error, which is not an error of zero.
 *
 * @param {Api.ResultTotals} totals
 */
export function formatInterval(totals) {
  return totals.standard_error_wh > 0
    ? `${formatKilowattHours(totals.shed_low_wh)} to ${formatKilowattHours(totals.shed_high_wh)}`
    : UNKNOWN;
}

/** @file The devices whose meters give implausible values. */

import { encodePath } from "../core/api.js";
import { renderLink, renderPageHeader, renderPanel, renderTable } from "../views/components.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

/** @type {Record<Api.FaultyMeter["diagnosis"], string>} */
const DIAGNOSIS_LABELS = {
  above_range: "Readings above the plausible range",
  below_range: "Readings below the plausible range",
  constant: "Constant readings",
  zero: "Idle throughout the last day",
  power_out_of_range: "Live power outside the plausible range",
};

/**
 * Has one list per region, so that a region that is cut off hides no other.
 *
 * @param {Context} context
 * @returns {Page}
 */
export function createFaultyMetersPage(context) {
  const regions = context.session.regions.map(({ region }) => ({
    region,
    meters: new PagedList(context, encodePath`v1/faulty-meters?limit=50&region=${region}`),
  }));
  return {
    title: "Faulty meters",
    resources: regions.map(({ meters }) => meters),
    renderPage: () => [
      renderPageHeader("Faulty meters", "No new event selects a disqualified device."),
      regions.map(({ region, meters }) =>
        renderPanel(
          `Region ${region}`,
          meters.renderList((items) => renderMeters(region, items)),
        ),
      ),
    ],
  };
}

/**
 * @param {string} region
 * @param {Api.FaultyMeter[]} meters
 */
function renderMeters(region, meters) {
  return renderTable(`Faulty meters of ${region}`, meters, [
    ["Device", ({ device_id: device }) => renderLink(device, "device", { device })],
    ["Diagnosis", (meter) => DIAGNOSIS_LABELS[meter.diagnosis]],
    ["Disqualified", (meter) => (meter.is_disqualified ? "Yes" : "No")],
  ]);
}

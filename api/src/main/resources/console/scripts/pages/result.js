/** @file The versions of one event's result, with the regions and differences of the selected one. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatKilowattHours, formatNumber } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { openFormDialog } from "../dialogs/dialog.js";
import { findVersion } from "../model/row-changes.js";
import {
  renderButton,
  renderCallout,
  renderFigures,
  renderLink,
  renderNote,
  renderPageHeader,
  renderPanel,
  renderResource,
  renderTable,
} from "../views/components.js";
import { renderDeviceSearch, renderField } from "../views/forms.js";
import { createVersionColumns, formatInterval } from "../views/result-columns.js";
import { ResultDifferences } from "../views/result-differences.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters `event`; `version`, by default the newest; `base`, by default its predecessor
 * @returns {Page}
 */
export function createResultPage(context, parameters) {
  const eventId = parameters.get("event") ?? "";
  const path = encodePath`v1/events/${eventId}/results`;
  /** @type {Resource<{ versions: Api.ResultVersion[], selected?: Api.ResultVersion, differences?: ResultDifferences }>} */
  const result = context.createResource(async (previous) => {
    /** @type {Api.ResultResponsesVersions} */
    const { versions } = await context.api.readJson(path);
    const selected = findVersion(versions, parameters.get("version"));
    const base = parameters.has("base")
      ? findVersion(versions, parameters.get("base"))
      : versions.find(({ event }) => event.hash === selected?.event.manifest.previous_hash);
    const isUnchanged = selected?.event.hash === previous?.selected?.event.hash;
    const differences = isUnchanged
      ? previous?.differences
      : selected && new ResultDifferences(context, base, selected);
    return { versions, selected, differences };
  }, SLOW_INTERVAL_MILLIS);

  const openRequestDialog = () =>
    openFormDialog(
      `Update the result of ${eventId}`,
      "Compute",
      () => renderField("Reason", { name: "reason" }, "Optional. A version is added only if the result has changed."),
      async (values) => {
        /** @type {Api.ResultVersion} */
        const newest = await context.api.sendChange(
          "POST",
          path,
          { reason: values.getText("reason") },
          crypto.randomUUID(),
        );
        context.showNotice("good", `The newest version of ${eventId} is ${newest.event.manifest.version}.`);
        location.assign(createAddress("result", { event: eventId, version: newest.event.manifest.version }));
      },
    );

  return {
    title: `Result of ${eventId}`,
    resources: [result],
    renderPage: () => [
      renderPageHeader(
        ["Result of ", renderLink(eventId, "event", { event: eventId })],
        undefined,
        context.hasRole("dispatcher") && renderButton("Update result…", openRequestDialog),
      ),
      renderResource(result, ({ versions, selected, differences }) => [
        selected && renderVersion(context, selected, versions.at(-1)?.event.manifest.version),
        renderPanel("Versions", renderVersions(context, versions, selected)),
        differences?.renderDifferences(),
      ]),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.ResultVersion} version
 * @param {number | undefined} newestNumber
 */
function renderVersion(context, { event: { manifest }, regions }, newestNumber) {
  const { totals } = manifest;
  const flags = Object.entries(totals.flag_counts).map(
    ([flag, count]) => `${formatConstant(flag)} ${formatNumber(count)}`,
  );
  return renderPanel(
    `Version ${manifest.version} of ${newestNumber}`,
    [
      manifest.missing_regions.length > 0 &&
        renderCallout("critical", `These totals lack ${manifest.missing_regions.join(", ")}.`),
      renderFigures([
        [
          "Verified shed",
          `${formatKilowattHours(totals.shed_wh)} kWh`,
          totals.standard_error_wh > 0 && `${formatInterval(totals)} (95%)`,
        ],
        ["Rebound", `${formatKilowattHours(totals.rebound_wh)} kWh`, "up to 3 h after the event"],
        ["Devices", formatNumber(totals.treated_count), "selected by any round"],
        ["Control group", formatNumber(totals.control_count), "never commanded"],
        ["Missing intervals", formatNumber(totals.missing_interval_count), "credited with no shed"],
      ]),
      renderTable("Regional versions", regions, [
        ["Region", (regional) => html.strong(regional.manifest.region)],
        ["Version", (regional) => String(regional.manifest.version), "number"],
        ["Method", (regional) => html.code(regional.manifest.parameters.method)],
        ...createVersionColumns(context),
      ]),
      flags.length > 0 && renderNote(`Flagged devices: ${flags.join(" · ")}`),
    ],
    renderDeviceSearch("Show proof", "proof", { event: manifest.event_id, version: manifest.version }),
  );
}

/**
 * @param {Context} context
 * @param {Api.ResultVersion[]} versions
 * @param {Api.ResultVersion | undefined} selected
 */
function renderVersions(context, versions, selected) {
  const selectedNumber = selected?.event.manifest.version ?? 0;
  return renderTable(
    "Versions",
    versions.map((version) => version.event).reverse(),
    [
      [
        "Version",
        ({ manifest: { event_id: event, version } }) =>
          version === selectedNumber
            ? html.strong(`Version ${version}`)
            : renderLink(`Version ${version}`, "result", { event, version }),
      ],
      ...createVersionColumns(context),
      ["Reason", ({ manifest }) => manifest.reason, "wrap"],
      [
        "Differences",
        ({ manifest: { event_id: event, version: base } }) =>
          base < selectedNumber
            ? renderLink(`Compare with ${selectedNumber}`, "result", { event, version: selectedNumber, base })
            : undefined,
      ],
    ],
    "No version yet. The first is computed some minutes after the event ends, or on request.",
  );
}

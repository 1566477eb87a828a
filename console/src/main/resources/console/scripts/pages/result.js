/** @file The versions of one event's result, with the regions and differences of the selected one. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatKilowattHours, formatNumber, UNKNOWN } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { openFormDialog } from "../dialogs/dialog.js";
import { formatRegions } from "../model/cells.js";
import { EventCatalog } from "../model/event-catalog.js";
import { hasReboundInterval } from "../model/proof-intervals.js";
import { fetchRowsAsCsv } from "../model/result-rows.js";
import { findVersion, sumRampsWh } from "../model/row-changes.js";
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
import { renderExportButton } from "../views/export-button.js";
import { renderField, renderSearchForm } from "../views/forms.js";
import { createVersionColumns, describeCoverage, formatInterval } from "../views/result-columns.js";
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
  const catalog = new EventCatalog(context.api);
  const path = encodePath`v1/events/${eventId}/results`;
  /** @type {Resource<{ versions: Api.ResultVersion[], selected?: Api.ResultVersion, differences?: ResultDifferences }>} */
  const result = context.createResource(async (previous) => {
    /** @type {Api.ResultResponsesVersions} */
    const { versions } = await context.api.readJson(path);
    await catalog.loadEvents([eventId]);
    const selected = findVersion(versions, parameters.get("version"));
    if (!selected && parameters.has("version")) {
      throw new Error(`Event ${eventId} has no result version ${parameters.get("version")}.`);
    }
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
    openFormDialog(context, {
      title: `Update the result of ${eventId}`,
      submitLabel: "Compute",
      renderFields: () =>
        renderField("Reason", { name: "reason" }, "Optional. A version is added only if the result has changed."),
      onSubmit: async (values) => {
        const request = { method: "POST", path, body: { reason: values.getText("reason") } };
        /** @type {Api.ResultVersion} */
        const newest = await context.api.sendChange(request, crypto.randomUUID());
        const staleRegions = newest.stale_regions?.join(", ");
        const staleText = staleRegions ? ` Not recomputed, so its earlier figures stay: ${staleRegions}.` : "";
        context.showNotice(
          staleRegions ? "warning" : "good",
          `The newest version of ${eventId} is ${newest.event.manifest.version}.${staleText}`,
        );
        location.assign(createAddress("result", { event: eventId, version: newest.event.manifest.version }));
        return undefined;
      },
    });

  const renderHeader = () => {
    const event = catalog.findEvent(eventId);
    const version = result.value?.selected;
    const start = event && context.getEventTimeZone(event).formatDateTime(event.start);
    const fileName = `${eventId}-${start?.slice(0, 10)}-version-${version?.event.manifest.version}.csv`;
    return renderPageHeader(
      ["Result of ", renderLink(event?.name ?? eventId, "event", { event: eventId })],
      start && `${eventId} · start ${start}`,
      [
        event &&
          version &&
          context.hasPermission("read_readings") &&
          renderExportButton(context, "Download CSV", fileName, (reportProgress) =>
            fetchRowsAsCsv(context, event, version, reportProgress),
          ),
        context.hasPermission("request_results") && renderButton("Update result…", openRequestDialog),
      ],
    );
  };

  return {
    title: `Result of ${eventId}`,
    resources: [result, { refreshValue: () => result.value?.differences?.refreshValue() }],
    renderPage: () => [
      renderHeader(),
      renderResource(result, ({ versions, selected, differences }) => [
        selected && renderSupersededNotice(selected.event.manifest, versions, "result"),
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
function renderVersion(context, { event: { manifest }, regions, region_totals: regionTotals }, newestNumber) {
  const { totals } = manifest;
  const flags = Object.entries(totals.flag_counts).map(
    ([flag, count]) => `${formatConstant(flag)} ${formatNumber(count)}`,
  );
  return renderPanel(
    `Version ${manifest.version} of ${newestNumber}`,
    [
      manifest.missing_regions.length > 0 &&
        renderCallout(
          "critical",
          `These totals lack ${formatRegions(manifest.missing_regions, manifest.missing_cells)}.`,
        ),
      regions.map((regional) => renderLostPeriod(context, regional.manifest)),
      renderFigures([
        [
          "Verified shed",
          `${formatKilowattHours(totals.shed_wh)} kWh`,
          formatInterval(totals) !== UNKNOWN && `${formatInterval(totals)} (95%)`,
        ],
        [
          "Shed in ramps",
          totals.ramps ? `${formatKilowattHours(sumRampsWh(totals.ramps))} kWh` : UNKNOWN,
          totals.ramps &&
            `${formatKilowattHours(totals.ramps.ramp_in_shed_wh)} before the window, ${formatKilowattHours(totals.ramps.ramp_out_shed_wh)} after`,
        ],
        totals.rebound_wh !== 0 || regions.some((regional) => hasReboundInterval(regional.manifest))
          ? ["Rebound", `${formatKilowattHours(totals.rebound_wh)} kWh`, "up to 3 h after the event"]
          : ["Rebound", UNKNOWN, "no interval after the event had ended"],
        [
          regions.some((regional) => regional.manifest.parameters.source) ? "Homes" : "Devices",
          formatNumber(totals.treated_count),
          "selected by any round",
        ],
        ["Control group", formatNumber(totals.control_count), "never commanded"],
        ["Missing intervals", formatNumber(totals.missing_interval_count), "credited with no shed"],
      ]),
      renderNote(describeCoverage(totals).join(" · ")),
      totals.reduced_holdout &&
        renderCallout(
          "warning",
          `The emergency commanded ${formatNumber(totals.reduced_holdout.commanded_count)} devices of the control group, which widens the interval.`,
        ),
      regionTotals &&
        renderTable("Regions", Object.entries(regionTotals), [
          ["Region", ([region]) => html.strong(region)],
          [
            "Shed (kWh), 95% interval",
            ([, sums]) => [formatKilowattHours(sums.shed_wh), html.small(formatInterval(sums))],
            "number",
          ],
        ]),
      renderTable("Regional versions", regions, [
        ["Region", ({ manifest: { region, cell } }) => [html.strong(region), cell && html.small(`Cell ${cell}`)]],
        ["Version", (regional) => String(regional.manifest.version), "number"],
        ["Method", (regional) => html.code(regional.manifest.parameters.method)],
        ["Meters", (regional) => regional.manifest.parameters.source ?? "devices"],
        ...createVersionColumns(context),
      ]),
      flags.length > 0 && renderNote(`Flagged devices: ${flags.join(" · ")}`),
    ],
    context.canOpenPage("proof") &&
      renderSearchForm("Device ID", { name: "device", required: true }, "Show proof", "proof", {
        event: manifest.event_id,
        version: manifest.version,
      }),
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

/**
 * @param {Api.EventManifest} manifest
 * @param {Api.ResultVersion[]} versions
 * @param {string} pageName of the link to the newest version
 * @param {Record<string, string>} [parameters]
 */
export function renderSupersededNotice({ event_id: event, version }, versions, pageName, parameters) {
  const newestVersion = versions.at(-1)?.event.manifest.version ?? version;
  return (
    newestVersion !== version &&
    renderCallout("warning", [
      `Version ${version} is superseded by `,
      renderLink(`version ${newestVersion}`, pageName, { ...parameters, event, version: newestVersion }),
      ".",
    ])
  );
}

/**
 * @param {Context} context
 * @param {Api.RegionalManifest} manifest
 */
function renderLostPeriod(context, { region, cell, lost_period: period }) {
  const timeZone = context.getTimeZone(region);
  return (
    period &&
    renderCallout(
      "critical",
      `Region ${formatRegions([region], cell ? [cell] : [])} lost its commands from ${timeZone.formatDateTime(period.start)} to ${timeZone.formatDateTime(period.end)} in a rebuild or restore, so any shed of that period is not credited.`,
    )
  );
}

/** @file The differences between two versions of a result: in the totals, and device by device. */

import { html } from "../core/dom.js";
import { formatConstant, formatCount, formatKilowattHours, formatNumber } from "../core/format.js";
import { getCellName } from "../model/cells.js";
import { fetchChangesAsCsv } from "../model/result-rows.js";
import { computeDifferenceWh, computeRampDifferenceWh, fetchRowChanges, sumRampsWh } from "../model/row-changes.js";
import {
  renderButton,
  renderCallout,
  renderFigures,
  renderLink,
  renderNote,
  renderPanel,
  renderResource,
  renderTable,
} from "./components.js";
import { renderExportButton } from "./export-button.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { RowChanges } from "../model/row-changes.js" */

const INITIAL_ROW_COUNT = 25;

export class ResultDifferences {
  #base;
  #version;
  #shownCount = INITIAL_ROW_COUNT;
  #readsAllPages = false;
  #context;
  /** @type {Resource<RowChanges>} */
  #rows;

  /**
   * @param {Context} context
   * @param {Api.ResultVersion | undefined} base absent for the first version, all of whose rows are new
   * @param {Api.ResultVersion} version
   */
  constructor(context, base, version) {
    this.#context = context;
    this.#base = base;
    this.#version = version;
    this.#rows = context.createResource((previous) => fetchRowChanges(context.api, base, version, previous));
    this.refreshValue();
  }

  /** Reads the first pages, and the next ones if the operator has asked for all. */
  refreshValue() {
    if (!this.#context.hasPermission("read_readings")) {
      return;
    }
    const { value, error } = this.#rows;
    this.#rows.refreshValue(this.#readsAllPages && !error && value && value.readPageCount < value.pageCount);
  }

  renderDifferences() {
    const { value, error } = this.#rows;
    const showMore = () => {
      this.#shownCount *= 4;
      this.#context.renderConsole();
    };
    const readAllPages = () => {
      this.#readsAllPages = true;
      this.#rows.refreshValue(true);
    };
    const shownCount = Math.min(this.#shownCount, value?.changes.length ?? 0);
    const isPartial = value && value.readPageCount < value.pageCount;
    const title = this.#base ? `Differences from version ${this.#base.event.manifest.version}` : "Devices";
    return renderPanel(
      [title, value && html.small(`${formatCount(value.changeCount, "row")}, largest first`)],
      [
        this.#base && renderTotalDifferences(this.#base.event.manifest.totals, this.#version.event.manifest.totals),
        isPartial &&
          renderCallout(
            "warning",
            `These rows cover ${formatNumber(value.readPageCount)} of ${formatCount(value.pageCount, "page")}. The others may have larger values.`,
          ),
        this.#context.hasPermission("read_readings")
          ? renderResource(this.#rows, (rows) => this.#renderRows(rows))
          : renderNote("Only the roles settlement and administrator read the devices' rows."),
        html.div(
          { class: "panel-footer" },
          value &&
            value.changeCount > shownCount &&
            html.span(
              `The largest ${formatNumber(shownCount)} of ${formatCount(value.changeCount, "row")}. The CSV has all.`,
            ),
          Boolean(value?.changeCount) && this.#renderExport(),
          value && value.changes.length > this.#shownCount && renderButton("Show more", showMore),
        ),
      ],
      error
        ? renderButton("Retry", () => this.#rows.refreshValue(true))
        : isPartial && !this.#readsAllPages && renderButton("Read all pages", readAllPages),
    );
  }

  #renderExport() {
    const base = this.#base;
    const { event_id: eventId, version } = this.#version.event.manifest;
    return (
      base &&
      renderExportButton(
        this.#context,
        "Download differences",
        `${eventId}-version-${base.event.manifest.version}-to-${version}.csv`,
        (reportProgress) => fetchChangesAsCsv(this.#context, base, this.#version, reportProgress),
      )
    );
  }

  /** @param {RowChanges} rows */
  #renderRows({ changes, readPageCount, pageCount }) {
    const { event_id: event, version } = this.#version.event.manifest;
    const hasBase = this.#base !== undefined;
    const hasHomeRows = (/** @type {string} */ name) =>
      this.#version.regions.some(
        ({ manifest }) => getCellName(manifest) === name && manifest.parameters.source === "premises",
      );
    return renderTable(
      "Device rows",
      changes.slice(0, this.#shownCount),
      [
        [
          "Proof",
          ({ region, cell, after: { participant } }) =>
            renderLink(
              hasHomeRows(cell ?? region) && participant.home_id
                ? `Home ${participant.home_id}`
                : participant.device_id,
              "proof",
              { event, version, device: participant.device_id },
            ),
        ],
        ["Region", (change) => change.region],
        [
          "Type",
          ({ region, cell, after }) =>
            hasHomeRows(cell ?? region) ? "Whole home" : formatConstant(after.participant.device_type),
        ],
        hasBase && ["Before (Wh)", ({ before }) => formatNumber(before?.shed_wh), "number"],
        ["Shed (Wh)", ({ after }) => formatNumber(after.shed_wh), "number"],
        hasBase && ["Difference (Wh)", (change) => formatNumber(computeDifferenceWh(change)), "number"],
        hasBase && ["Ramp difference (Wh)", (change) => formatNumber(computeRampDifferenceWh(change)), "number"],
        hasBase && [
          "Rebound difference (Wh)",
          ({ before, after }) => formatNumber(after.rebound_wh - (before?.rebound_wh ?? 0)),
          "number",
        ],
        hasBase && ["Causes", ({ causes }) => causes.map(formatConstant).join(", "), "wrap"],
        ["Flags", ({ after }) => after.flags.map(formatConstant).join(", ") || undefined, "wrap"],
      ],
      readPageCount < pageCount ? "None in the pages read so far." : "None.",
    );
  }
}

/**
 * @param {Api.ResultTotals} before
 * @param {Api.ResultTotals} after
 */
function renderTotalDifferences(before, after) {
  /** @type {(label: string, key: "shed_wh" | "rebound_wh") => [string, string, string]} */
  const compareEnergy = (label, key) => [
    label,
    `${formatKilowattHours(after[key] - before[key], true)} kWh`,
    `from ${formatKilowattHours(before[key])}`,
  ];
  /** @type {(label: string, key: "treated_count" | "missing_interval_count") => [string, string, string]} */
  const compareCount = (label, key) => [
    label,
    `${after[key] > before[key] ? "+" : ""}${formatNumber(after[key] - before[key])}`,
    `from ${formatNumber(before[key])}`,
  ];
  return renderFigures([
    compareEnergy("Shed", "shed_wh"),
    [
      "Shed in ramps",
      `${formatKilowattHours(computeRampDifferenceWh({ before, after }), true)} kWh`,
      `from ${formatKilowattHours(sumRampsWh(before.ramps))}`,
    ],
    compareEnergy("Rebound", "rebound_wh"),
    compareCount("Devices", "treated_count"),
    compareCount("Missing intervals", "missing_interval_count"),
  ]);
}

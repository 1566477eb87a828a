/** @file The differences between two versions of a result: in the totals, and device by device. */

import { html } from "../core/dom.js";
import { formatConstant, formatCount, formatKilowattHours, formatNumber } from "../core/format.js";
import { fetchRowChanges } from "../model/row-changes.js";
import { renderButton, renderFigures, renderLink, renderPanel, renderResource, renderTable } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { RowChanges } from "../model/row-changes.js" */

const ROWS_PER_STEP = 25;

export class ResultDifferences {
  #base;
  #version;
  #shownCount = ROWS_PER_STEP;
  /** @type {Resource<RowChanges>} */
  #rows;

  /**
   * @param {Context} context
   * @param {Api.ResultVersion | undefined} base absent for the first version, all of whose rows are new
   * @param {Api.ResultVersion} version
   */
  constructor(context, base, version) {
    this.#base = base;
    this.#version = version;
    this.#rows = context.createResource((previous) =>
      fetchRowChanges(context.api, base, version, previous, this.#shownCount),
    );
    this.#rows.refreshValue();
  }

  renderDifferences() {
    const { value, error, isLoading } = this.#rows;
    const showMore = () => {
      this.#shownCount = Math.min(this.#shownCount, value?.changes.length ?? 0) + ROWS_PER_STEP;
      this.#rows.refreshValue(true);
    };
    const hasMore = value && (value.changes.length > this.#shownCount || value.readPageCount < value.pageCount);
    return renderPanel(this.#base ? `Differences from version ${this.#base.event.manifest.version}` : "Devices", [
      this.#base && renderTotalDifferences(this.#base.event.manifest.totals, this.#version.event.manifest.totals),
      renderResource(this.#rows, (rows) => this.#renderRows(rows)),
      html.div(
        { class: "panel-footer" },
        hasMore &&
          html.span(
            { class: "muted" },
            `Read ${formatNumber(value.readPageCount)} of ${formatCount(value.pageCount, "page")}`,
          ),
        (hasMore || error) && renderButton(isLoading ? "Loading…" : error ? "Retry" : "Show more", showMore),
      ),
    ]);
  }

  /** @param {RowChanges} rows */
  #renderRows({ changes, readPageCount, pageCount }) {
    const { event_id: event, version } = this.#version.event.manifest;
    const hasBase = this.#base !== undefined;
    return renderTable(
      "Device rows",
      changes.slice(0, this.#shownCount),
      [
        [
          "Device proof",
          ({ after: { participant } }) =>
            renderLink(participant.device_id, "proof", { event, version, device: participant.device_id }),
        ],
        ["Region", (change) => change.region],
        ["Type", ({ after }) => formatConstant(after.participant.device_type)],
        hasBase && ["Before (Wh)", ({ before }) => formatNumber(before?.shed_wh), "number"],
        ["Shed (Wh)", ({ after }) => formatNumber(after.shed_wh), "number"],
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
    compareEnergy("Rebound", "rebound_wh"),
    compareCount("Devices", "treated_count"),
    compareCount("Missing intervals", "missing_interval_count"),
  ]);
}

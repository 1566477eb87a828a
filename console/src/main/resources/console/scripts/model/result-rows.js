/** @file The columns of a result's rows, and all rows of a version as CSV. */

import { formatPercent } from "../core/format.js";
import { getCellName } from "./cells.js";
import {
  checkReachable,
  computeDifferenceWh,
  computeRampDifferenceWh,
  fetchPageChanges,
  fetchRegionalPage,
  listChangedPages,
  listPages,
} from "./row-changes.js";

/** @import { Context } from "../core/context.js" */

/** The columns that format version 1 lacks. */
const ADDED_COLUMNS = [
  "metering",
  "handover_seconds",
  "ramp_in_shed_wh",
  "ramp_out_shed_wh",
  "interval_shares",
  "curtailed_spans",
  "unit",
  "program",
  "other_homes",
  "missed_release_sheds",
  "unsettled_intervals",
];

/**
 * Encodes `text` as `application/x-www-form-urlencoded` does.
 *
 * @param {string} text
 */
function encodeText(text) {
  return new URLSearchParams({ "": text }).toString().slice(1);
}

/** @param {Api.IntervalRange[]} ranges */
function formatRanges(ranges) {
  return ranges.map((range) => `${range.start}..${range.end}`).join(" ");
}

/** @param {Api.OtherHome} home */
function formatOtherHome({ treated, intervals, shed_wh, home_id, program }) {
  const arm = treated ? "treated" : "control";
  return `${arm}:${intervals.start}..${intervals.end}:${shed_wh}:${encodeText(home_id)}:${encodeText(program)}`;
}

/**
 * Returns the columns in the order in which they are hashed.
 *
 * @param {Api.ResultRow} row
 */
export function flattenRow({ participant, ...row }) {
  return {
    device_id: participant.device_id,
    device_index: participant.device_index,
    home_id: participant.home_id,
    feeder: participant.feeder,
    device_type: participant.device_type,
    stratum: participant.stratum,
    arm: participant.treated ? "treated" : "control",
    commands: participant.commands,
    excluded_intervals: formatRanges(participant.excluded_intervals),
    method: row.method,
    shed_wh: row.shed_wh,
    metered_wh: row.metered_wh,
    rebound_wh: row.rebound_wh,
    gross_discharge_wh: row.gross_discharge_wh,
    missing_interval_count: row.missing_interval_count,
    selected_days: row.selected_days.join(" "),
    adjustment: row.adjustment,
    flags: row.flags.join(" "),
    reading_count: row.reading_count,
    input_hash: row.input_hash,
    // A row of format version 1 has no ramps.
    ...(row.ramps && {
      metering: participant.metering ?? "",
      handover_seconds: participant.handover_seconds ?? 0,
      ramp_in_shed_wh: row.ramps.ramp_in_shed_wh,
      ramp_out_shed_wh: row.ramps.ramp_out_shed_wh,
    }),
    ...(participant.interval_shares && {
      interval_shares: participant.interval_shares
        .map((share) => `${share.start}..${share.end}:${share.own_weight}/${share.total_weight}:${share.precedence}`)
        .join(" "),
      curtailed_spans: (participant.curtailed_spans ?? [])
        .map((span) => `${span.start_seconds}..${span.end_seconds}:${span.source}`)
        .join(" "),
      unit: participant.unit ? `${participant.unit.first}..${participant.unit.last}` : "",
      program: participant.program ?? "",
    }),
    ...(participant.other_homes && {
      other_homes: participant.other_homes.map(formatOtherHome).join(" "),
      missed_release_sheds: (row.missed_release?.interval_sheds ?? [])
        .map((shed) => `${shed.offset}:${shed.shed_wh}`)
        .join(" "),
      unsettled_intervals: formatRanges(row.missed_release?.unsettled_intervals ?? []),
    }),
  };
}

/**
 * @param {Context} context
 * @param {Api.EventSummary} event
 * @param {Api.ResultVersion} version
 * @param {(text: string) => void} reportProgress
 */
export function fetchRowsAsCsv(context, event, version, reportProgress) {
  return fetchPagesAsCsv(context, listPages(version.regions), reportProgress, async ({ manifest, index }) => {
    const eventColumns = {
      event_id: event.event_id,
      event_name: event.name ?? "",
      event_date: context.getTimeZone(manifest.region).formatLocal(event.start).slice(0, 10),
      version: version.event.manifest.version,
      region: manifest.region,
    };
    /** @type {Api.ResultResponsesRows} */
    const { rows } = await fetchRegionalPage(context.api, manifest, `${index}/rows`);
    return rows.map((row) => {
      // Regions may differ in their format version, and every line needs the same columns.
      /** @type {Record<string, string | number | undefined>} */
      const columns = flattenRow(row);
      return { ...eventColumns, ...columns, ...Object.fromEntries(ADDED_COLUMNS.map((name) => [name, columns[name]])) };
    });
  });
}

/**
 * @param {Context} context
 * @param {Api.ResultVersion} base
 * @param {Api.ResultVersion} version
 * @param {(text: string) => void} reportProgress
 */
export function fetchChangesAsCsv(context, base, version, reportProgress) {
  return fetchPagesAsCsv(context, listChangedPages(base, version), reportProgress, async (page) =>
    (await fetchPageChanges(context.api, page)).map((change) => ({
      device_id: change.after.participant.device_id,
      home_id: change.after.participant.home_id,
      region: change.region,
      shed_wh_before: change.before?.shed_wh,
      shed_wh_after: change.after.shed_wh,
      difference_wh: computeDifferenceWh(change),
      ramp_difference_wh: computeRampDifferenceWh(change),
      rebound_difference_wh: change.after.rebound_wh - (change.before?.rebound_wh ?? 0),
      causes: change.causes.join(" "),
    })),
  );
}

/**
 * @template {{ manifest: Api.RegionalManifest }} T
 * @param {Context} context
 * @param {T[]} pages
 * @param {(text: string) => void} reportProgress
 * @param {(page: T) => Promise<Record<string, string | number | undefined>[]>} fetchRecords
 */
async function fetchPagesAsCsv(context, pages, reportProgress, fetchRecords) {
  checkReachable(
    pages.map(({ manifest }) => getCellName(manifest)),
    await context.monitor.fetchCutOffRegions(),
  );
  /** @type {BlobPart[]} */
  const parts = [];
  for (const [readPageCount, page] of pages.entries()) {
    reportProgress(formatPercent(readPageCount, pages.length));
    const records = await fetchRecords(page);
    if (records[0]) {
      const header = parts.length === 0 ? formatCsvLine(Object.keys(records[0])) : "";
      // A blob per page keeps the text of millions of rows out of the script's heap.
      parts.push(new Blob([header, records.map((record) => formatCsvLine(Object.values(record))).join("")]));
    }
  }
  // Without a byte-order mark, Excel does not read the file as UTF-8.
  return new Blob(["\uFEFF", ...parts]);
}

/**
 * Text that a spreadsheet would evaluate gets a leading apostrophe, as in the servers' files.
 *
 * @param {(string | number | undefined)[]} values
 */
export function formatCsvLine(values) {
  const fields = values.map((value = "") => {
    const text = typeof value === "number" ? String(value) : value.replace(/^(?='*[=+\-@\t\r])/, "'");
    return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
  });
  return `${fields.join(",")}\n`;
}

/** @file Checks a medical list, and imports it once the operator has seen its counts. */

import { html } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { renderCallout, renderProperties } from "../views/components.js";
import { renderField, renderSelect } from "../views/forms.js";
import { countUnprotectedLines, renderUnprotectedLines } from "../views/import-warning.js";
import { openFormDialog } from "./dialog.js";

/** @import { Context } from "../core/context.js" */

/** The API's limit. */
const MAX_FILE_BYTES = 128 << 20;

/** @param {Context} context */
export function openImportDialog(context) {
  /** @type {() => Promise<Api.SavedMappingPage>} */
  const fetchMappings = () => context.api.readJson("v1/mappings?limit=1000");
  const mappings = context.createResource(fetchMappings);
  mappings.refreshValue();
  const dialog = openFormDialog(context, {
    title: "Import a medical list",
    submitLabel: "Review",
    renderFields: () => [
      renderField("CSV file", { type: "file", name: "file", required: true }),
      renderSelect("Mapping", "mapping", [
        ["", "None"],
        ...(mappings.value?.items ?? []).map(({ name }) => /** @type {[string, string]} */ ([name, name])),
      ]),
      renderSelect("Date format", "dates", [
        ["", "As the file shows"],
        ["MM/DD/YYYY", "MM/DD/YYYY"],
        ["DD/MM/YYYY", "DD/MM/YYYY"],
      ]),
      renderField("Expected row count", { type: "number", name: "count", min: 1 }, "Optional. From the source system."),
      mappings.error && renderCallout("warning", `The mappings are unknown. ${mappings.error.message}`),
    ],
    onSubmit: async (values, showForm) => {
      const file = await copyFile(values.getFile("file"), dialog);
      const parameters = {
        file_name: file.name,
        mapping_name: values.getText("mapping"),
        date_format: values.getText("dates"),
        expected_row_count: values.getText("count"),
      };
      const query = new URLSearchParams(
        Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : [])),
      );
      const path = `v1/exemption-imports?${query}`;
      const check = await context.api.sendFile(`${path}&dry_run=true`, file, crypto.randomUUID());
      if (dialog.open) {
        openReview(context, path, file, check, showForm);
      }
      return undefined;
    },
  });
}

/**
 * Reads `file` into memory, so that the import has the bytes that were reviewed. A browser refuses to read a file that
 * has changed since it was chosen.
 *
 * @param {File} file
 * @param {HTMLDialogElement} dialog has the control that chose it
 */
async function copyFile(file, dialog) {
  if (file.size > MAX_FILE_BYTES) {
    throw new Error(`The file ${file.name} has more than ${MAX_FILE_BYTES >> 20} MiB. Split it.`);
  }
  try {
    return new File([await file.arrayBuffer()], file.name);
  } catch {
    /** @type {HTMLInputElement} */ (dialog.querySelector("[type=file]")).value = "";
    throw new Error(`The file ${file.name} has changed since you chose it. Choose it again.`);
  }
}

/**
 * @param {Context} context
 * @param {string} path
 * @param {File} file
 * @param {Api.ExemptionImportReport} check
 * @param {() => void} onBack
 */
function openReview(context, path, file, check, onBack) {
  const idempotencyKey = crypto.randomUUID();
  /** @type {() => Promise<Api.ExemptionImportReport>} */
  const sendImport = () => context.api.sendFile(path, file, idempotencyKey);
  openFormDialog(context, {
    title: `Import ${file.name}?`,
    submitLabel: "Import",
    onBack,
    renderFields: () =>
      html.fieldset(
        renderProperties([
          ["New exemptions", formatNumber(check.new_count)],
          ["Already in force", formatNumber(check.unchanged_count)],
          ["Ignored columns", check.ignored_columns.join(", ")],
        ]),
        renderUnprotectedLines(file.name, check),
      ),
    onSubmit: async () => {
      const report = await sendImport();
      if (report.outcome !== "acknowledged" && report.outcome !== "pending") {
        throw new Error(report.detail ?? "The import is incomplete. Import the file again.");
      }
      if (countUnprotectedLines(report) > 0) {
        context.importWarnings.add({ fileName: file.name, report });
      }
      showOutcome(context, file.name, report, sendImport);
      context.refreshData(true);
      return undefined;
    },
  });
}

/**
 * Shows the notice, and replays a pending import, since only the center knows whether all its equipment is released.
 *
 * @param {Context} context
 * @param {string} fileName
 * @param {Api.ExemptionImportReport} report
 * @param {() => Promise<Api.ExemptionImportReport>} replayImport changes nothing, as the import is complete under its key
 */
function showOutcome(context, fileName, report, replayImport) {
  const lineCount = countUnprotectedLines(report);
  const warningText =
    lineCount > 0
      ? ` Lines that name nobody enrolled or have expired: ${formatNumber(lineCount)}. The Exemptions page lists them.`
      : "";
  let shown = report;
  const showNotice = () => {
    const isAcknowledged = shown.outcome === "acknowledged";
    context.showNotice(
      isAcknowledged && !warningText ? "good" : "warning",
      `Import of ${fileName}: ${describeOutcome(shown)}${warningText}`,
      isAcknowledged ? undefined : updater,
    );
  };
  const updateNotice = async () => {
    // The center answers a replay only after its timeout while a pending region is cut off.
    const cutOffRegions = await context.monitor.fetchCutOffRegions();
    if (shown.pending_regions.length > 0 && shown.pending_regions.every((name) => cutOffRegions.includes(name))) {
      return;
    }
    const replay = await replayImport();
    if (replay.outcome && describeOutcome(replay) !== describeOutcome(shown) && context.notice?.updater === updater) {
      shown = replay;
      showNotice();
      context.refreshData(true);
    }
  };
  /** @type {import("../core/context.js").Refreshable} */
  const updater = context.createResource(updateNotice, SLOW_INTERVAL_MILLIS);
  showNotice();
}

/** @param {Api.ExemptionImportReport} report */
function describeOutcome({ outcome, pending_regions: regions }) {
  return outcome === "pending" ? `pending in ${regions.join(", ")}. Delivery continues.` : `${outcome}.`;
}

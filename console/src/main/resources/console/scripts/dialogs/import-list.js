/** @file Checks a medical list, and imports it once the operator has seen its counts. */

import { html } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { LIVE_INTERVAL_MILLIS } from "../core/resource.js";
import { renderCallout, renderProperties } from "../views/components.js";
import { renderField, renderSelect } from "../views/forms.js";
import { countUnprotectedLines, renderAmbiguousLines, renderUnprotectedLines } from "../views/import-warning.js";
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
        renderAmbiguousLines(check),
      ),
    onSubmit: async () => {
      /** @type {Api.ExemptionImportReport} */
      const report = await context.api.sendFile(path, file, idempotencyKey);
      if (report.outcome !== "acknowledged" && report.outcome !== "pending") {
        throw new Error(report.detail ?? "The import is incomplete. Import the file again.");
      }
      if (countUnprotectedLines(report) > 0) {
        context.importWarnings.add({ fileName: file.name, report });
      }
      showOutcome(context, file.name, report, report.outcome === "pending" ? report.pending_regions : undefined);
      context.refreshData(true);
      return undefined;
    },
  });
}

/**
 * Shows the notice, and follows `pendingRegions` until each has confirmed every change of the registry.
 *
 * @param {Context} context
 * @param {string} fileName
 * @param {Api.ExemptionImportReport} report
 * @param {string[] | undefined} pendingRegions absent if the import is acknowledged
 */
function showOutcome(context, fileName, report, pendingRegions) {
  const lineCount = countUnprotectedLines(report);
  const warningText =
    lineCount > 0
      ? ` Lines that name nobody enrolled or have expired: ${formatNumber(lineCount)}. The Exemptions page lists them.`
      : "";
  const updateNotice = async () => {
    const { regions } = await context.monitor.health.fetchCurrentValue();
    const remaining = (pendingRegions ?? []).filter(
      (name) =>
        !regions.some((item) => item.region === name && item.state === "ready" && item.pending_change_count === 0),
    );
    if (remaining.length < (pendingRegions?.length ?? 0) && context.notice?.updater === updater) {
      showOutcome(context, fileName, report, remaining.length > 0 ? remaining : undefined);
      context.refreshData(true);
    }
  };
  /** @type {import("../core/context.js").Refreshable | undefined} */
  const updater = pendingRegions && context.createResource(updateNotice, LIVE_INTERVAL_MILLIS);
  const outcome = pendingRegions ? `pending in ${pendingRegions.join(", ")}. Delivery continues` : "acknowledged";
  const tone = pendingRegions || warningText ? "warning" : "good";
  context.showNotice(tone, `Import of ${fileName}: ${outcome}.${warningText}`, updater);
}

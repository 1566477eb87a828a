/** @file Checks a medical list, and imports it once the operator has seen its counts. */

import { html } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { renderCallout, renderProperties } from "../views/components.js";
import { renderField, renderSelect } from "../views/forms.js";
import { countUnprotectedLines, renderUnprotectedLines } from "../views/import-warning.js";
import { openFormDialog } from "./dialog.js";

/** @import { Context } from "../core/context.js" */

/** @param {Context} context */
export function openImportDialog(context) {
  /** @type {() => Promise<Api.SavedMappingPage>} */
  const fetchMappings = () => context.api.readJson("v1/mappings?limit=1000");
  const mappings = context.createResource(fetchMappings);
  mappings.refreshValue();
  openFormDialog(context, {
    title: "Import a medical list",
    submitLabel: "Review",
    renderFields: () => [
      renderField("CSV file", { type: "file", name: "file", required: true }),
      renderSelect("Mapping", "mapping", [
        ["", "None"],
        ...(mappings.value?.items ?? []).map(({ name }) => /** @type {[string, string]} */ ([name, name])),
      ]),
      renderField("Expected row count", { type: "number", name: "count", min: 1 }, "Optional. From the source system."),
      mappings.error && renderCallout("warning", `The mappings are unknown. ${mappings.error.message}`),
    ],
    onSubmit: async (values) => {
      const file = values.getFile("file");
      const parameters = {
        file_name: file.name,
        mapping_name: values.getText("mapping"),
        expected_row_count: values.getText("count"),
      };
      const query = new URLSearchParams(
        Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : [])),
      );
      const path = `v1/exemption-imports?${query}`;
      openReview(context, path, file, await context.api.sendFile(`${path}&dry_run=true`, file, crypto.randomUUID()));
      return undefined;
    },
  });
}

/**
 * @param {Context} context
 * @param {string} path
 * @param {File} file
 * @param {Api.ExemptionImportReport} check
 */
function openReview(context, path, file, check) {
  const idempotencyKey = crypto.randomUUID();
  openFormDialog(context, {
    title: `Import ${file.name}?`,
    submitLabel: "Import",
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
      /** @type {Api.ExemptionImportReport} */
      const report = await context.api.sendFile(path, file, idempotencyKey);
      if (report.outcome !== "acknowledged" && report.outcome !== "pending") {
        throw new Error(report.detail ?? "The import is incomplete. Import the file again.");
      }
      const pendingText =
        report.outcome === "pending" ? ` in ${report.pending_regions.join(", ")}. Delivery continues` : "";
      const lineCount = countUnprotectedLines(report);
      const warningText =
        lineCount > 0
          ? ` Lines that name nobody enrolled or have expired: ${formatNumber(lineCount)}. The Exemptions page lists them.`
          : "";
      if (lineCount > 0) {
        context.importWarnings.add({ fileName: file.name, report });
      }
      context.showNotice(
        pendingText || warningText ? "warning" : "good",
        `Import of ${file.name}: ${report.outcome}${pendingText}.${warningText}`,
      );
      context.refreshData(true);
      return undefined;
    },
  });
}

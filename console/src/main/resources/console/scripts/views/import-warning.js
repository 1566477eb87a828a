/** @file The lines of a medical list that protect nobody, or more than they may mean. */

import { html } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { renderButton, renderCallout } from "./components.js";

/** @param {Api.ExemptionImportReport} report */
export function countUnprotectedLines(report) {
  return report.unenrolled_lines.length + report.expired_lines.length;
}

/**
 * Lists every such line, or returns false if there is none.
 *
 * @param {string} fileName
 * @param {Api.ExemptionImportReport} report
 * @param {() => void} [onDismiss]
 */
export function renderUnprotectedLines(fileName, report, onDismiss) {
  return (
    countUnprotectedLines(report) > 0 &&
    renderCallout("warning", [
      html.strong(`Check these lines of ${fileName}. A home that was meant by one of them can be curtailed.`),
      renderLines("Not enrolled, so exempt only once enrolled under that exact ID", report.unenrolled_lines),
      renderLines("Skipped as expired", report.expired_lines),
      onDismiss && renderButton("Dismiss", onDismiss, "small"),
    ])
  );
}

/**
 * @param {string} label
 * @param {number[]} lines
 */
function renderLines(label, lines) {
  return (
    lines.length > 0 &&
    html.p(
      { class: "line-list", tabindex: 0 },
      `${label} (${formatNumber(lines.length)}): line${lines.length > 1 ? "s" : ""} ${lines.join(", ")}`,
    )
  );
}

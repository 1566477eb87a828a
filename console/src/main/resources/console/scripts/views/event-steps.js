/** @file The input and the table of an event's steps. */

import { html } from "../core/dom.js";
import { formatTarget } from "../core/format.js";
import { renderTable } from "./components.js";

/** @import { TimeZone } from "../core/time-zone.js" */

/**
 * @param {string} label
 * @param {string} hint
 * @param {string} [text]
 */
export function renderStepsField(label, hint, text) {
  return html.label(
    { class: "field" },
    html.span(label),
    html.textarea({ name: "steps", rows: 3, spellcheck: "false", placeholder: "17:30, 250" }, text),
    html.small(`A time and MW on each line; 0 pauses the event. ${hint}`),
  );
}

/**
 * @param {Api.TargetStep[]} steps
 * @param {TimeZone} timeZone
 */
export function renderSteps(steps, timeZone) {
  return renderTable("Steps", steps, [
    ["From", (step) => timeZone.formatDateTime(step.start)],
    ["Target", (step) => formatTarget(step.target_mw), "number"],
  ]);
}

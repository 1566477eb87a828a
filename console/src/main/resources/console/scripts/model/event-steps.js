/** @file Reads the steps of an event as an operator types them. */

/** @import { TimeZone } from "../core/time-zone.js" */

const STEP_PATTERN = /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d{1,2})(:\d\d(?::\d\d)?)[\s,;]+(\d*\.?\d+)$/;

/**
 * Parses one step per line. A time without a date is on that of the previous line, or of `reference`.
 *
 * @param {string} text
 * @param {TimeZone} timeZone
 * @param {string} reference
 * @returns {Api.TargetStep[]}
 */
export function parseSteps(text, timeZone, reference) {
  let date = timeZone.formatLocal(reference).slice(0, 10);
  return text.split("\n").flatMap((line, index) => {
    if (!line.trim()) {
      return [];
    }
    const [, lineDate, hours, minutes, megawatts] = STEP_PATTERN.exec(line.trim()) ?? [];
    date = lineDate ?? date;
    const localTime = `${date}T${hours?.padStart(2, "0")}${minutes}`;
    if (!hours || Number.isNaN(Date.parse(`${localTime}Z`))) {
      throw new RangeError(`Line ${index + 1} of the steps must have a time and MW, as in 2026-07-01 17:30, 250.5`);
    }
    return [{ start: timeZone.parseLocal(localTime), target_mw: Number(megawatts) }];
  });
}

/** @typedef {Pick<Api.EventSummary, "steps" | "start" | "end" | "target_mw">} Schedule */

/**
 * Returns those of `steps` that have not ended.
 *
 * @param {Api.TargetStep[]} steps
 * @param {number} nowMillis
 */
function listRemainingSteps(steps, nowMillis) {
  return steps.slice(
    Math.max(
      0,
      steps.findLastIndex((step) => Date.parse(step.start) <= nowMillis),
    ),
  );
}

/**
 * Returns the step that an amendment of the target changes: the present or the next one above 0 MW.
 *
 * @param {Schedule} event
 * @param {number} nowMillis
 */
export function findTargetStep({ steps }, nowMillis) {
  return listRemainingSteps(steps ?? [], nowMillis).find((step) => step.target_mw > 0);
}

/**
 * Returns the remaining steps as the center will store them after `request`. A constant target is one step.
 *
 * @param {Schedule} event
 * @param {Api.AmendRequest} request
 * @param {number} nowMillis
 * @returns {Api.TargetStep[]}
 */
export function listAmendedSteps(event, request, nowMillis) {
  const present = event.steps ?? [{ start: event.start, target_mw: event.target_mw }];
  const targetStep = event.steps ? findTargetStep(event, nowMillis) : present[0];
  const offsetMillis = Date.parse(request.start ?? event.start) - Date.parse(event.start);
  const newSteps = request.steps ?? [];
  const replacedMillis = newSteps[0] ? Date.parse(newSteps[0].start) : Number.POSITIVE_INFINITY;
  const kept = present
    .map((step) => ({
      start: new Date(Date.parse(step.start) + offsetMillis).toISOString(),
      target_mw: step === targetStep ? (request.target_mw ?? step.target_mw) : step.target_mw,
    }))
    .filter((step) => Date.parse(step.start) < replacedMillis);
  const gap = newSteps.length > 0 && Date.parse(event.end) < replacedMillis ? [{ start: event.end, target_mw: 0 }] : [];
  const endMillis = Date.parse(request.end ?? event.end);
  return listRemainingSteps(
    [...kept, ...gap, ...newSteps].filter((step) => Date.parse(step.start) < endMillis),
    nowMillis,
  );
}

/** @file Reads the steps of an event as an operator types them. */

/** @import { TimeZone } from "../core/time-zone.js" */

const STEP_PATTERN = /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d{1,2})(:\d\d(?::\d\d)?)[\s,;]+(\d*\.?\d+)$/;
const MIN_TARGET_MW = 0.001;
const DAY_MILLIS = 86_400_000;

/**
 * Parses one step per line. A time without a date is on that of the previous line, or of `reference`. If that puts it
 * 12 hours or more earlier, it is on the next day.
 *
 * @param {string} text
 * @param {TimeZone} timeZone
 * @param {string} reference
 * @returns {Api.TargetStep[]}
 */
export function parseSteps(text, timeZone, reference) {
  /** @type {Api.TargetStep[]} */
  const steps = [];
  text.split("\n").forEach((line, index) => {
    if (!line.trim()) {
      return;
    }
    const subject = `Line ${index + 1} of the steps`;
    const previous = steps.at(-1)?.start;
    const previousTime = timeZone.formatLocal(previous ?? reference);
    const [, lineDate, hours, minutes, megawatts] = STEP_PATTERN.exec(line.trim()) ?? [];
    const clock = `${hours?.padStart(2, "0")}${minutes}`;
    const sameDayMillis = Date.parse(`${previousTime.slice(0, 10)}T${clock}Z`);
    if (!hours || Number.isNaN(sameDayMillis)) {
      throw new RangeError(`${subject} must have a time and MW, as in 2026-07-01 17:30, 250.5`);
    }
    const dayCount = Date.parse(`${previousTime}Z`) - sameDayMillis >= DAY_MILLIS / 2 ? 1 : 0;
    const start = timeZone.parseLocal(
      lineDate ? `${lineDate}T${clock}` : new Date(sameDayMillis + dayCount * DAY_MILLIS).toISOString().slice(0, 19),
    );
    if (previous && start <= previous) {
      throw new RangeError(`${subject} must be later than the line before it. For another day, add the date.`);
    }
    if (Number(megawatts) > 0 && Number(megawatts) < MIN_TARGET_MW) {
      throw new RangeError(`${subject} must have 0 MW, or at least ${MIN_TARGET_MW}.`);
    }
    steps.push({ start, target_mw: Number(megawatts) });
  });
  return steps;
}

/** @typedef {Pick<Api.EventSummary, "steps" | "start" | "end" | "target_mw">} Schedule */

/**
 * Returns those of `steps` that have not ended.
 *
 * @param {Api.TargetStep[]} steps
 * @param {number} nowMillis
 */
export function listRemainingSteps(steps, nowMillis) {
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
 * Returns the highest target that has not ended.
 *
 * @param {Schedule} event
 * @param {number} nowMillis
 */
export function findPeakMw({ steps, target_mw: targetMw }, nowMillis) {
  return steps ? Math.max(0, ...listRemainingSteps(steps, nowMillis).map((step) => step.target_mw)) : targetMw;
}

/**
 * Returns the remaining steps of `present` that `amended` lacks. A step that only moves with the start is not among them.
 *
 * @param {Schedule} present
 * @param {Schedule} amended
 * @param {number} nowMillis
 */
export function listRemovedSteps(present, amended, nowMillis) {
  const shiftMillis = Date.parse(amended.start) - Date.parse(present.start);
  const amendedSteps = amended.steps ?? [{ start: amended.start, target_mw: amended.target_mw }];
  return listRemainingSteps(present.steps ?? [], nowMillis).filter(
    (step) =>
      !amendedSteps.some(
        ({ start, target_mw: targetMw }) =>
          targetMw === step.target_mw && [0, shiftMillis].includes(Date.parse(start) - Date.parse(step.start)),
      ),
  );
}

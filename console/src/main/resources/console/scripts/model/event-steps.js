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

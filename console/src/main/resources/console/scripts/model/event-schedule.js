/** @file When an event curtails devices before its start. */

/** @typedef {Pick<Api.EventSummary, "start" | "ramp_in_s">} Schedule */

/** The estimate of the node's time lags by the latency of one response. */
export const CLOCK_TOLERANCE_MILLIS = 1000;

/** @param {Schedule} event */
export function getRampInStartMillis(event) {
  return Date.parse(event.start) - event.ramp_in_s * 1000;
}

/** The API takes a start up to this long ago as now. */
const MAX_START_AGE_MILLIS = 60_000;

/**
 * @param {string | undefined} start
 * @param {number} nowMillis
 */
export function checkStart(start, nowMillis) {
  if (start && Date.parse(start) < nowMillis - MAX_START_AGE_MILLIS) {
    throw new RangeError(`The start (${start}) has passed. To start now, enter the present time.`);
  }
}

/** @file When an event curtails devices before its start. */

/** @typedef {Pick<Api.EventSummary, "start" | "ramp_in_s">} Schedule */

/** The estimate of the node's time lags by the latency of one response. */
export const CLOCK_TOLERANCE_MILLIS = 1000;
/** A region lets slow appliances begin up to this long before the start, so that the target holds at the start. */
const MAX_LEAD_MILLIS = 600_000;

/** @param {Schedule} event */
export function getRampInStartMillis(event) {
  return Date.parse(event.start) - event.ramp_in_s * 1000;
}

/** @param {Schedule} event */
export function getEarliestBeginMillis(event) {
  return Math.min(getRampInStartMillis(event), Date.parse(event.start) - MAX_LEAD_MILLIS);
}

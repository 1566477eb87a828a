/** @file When an event curtails devices before its start, and after its hard end. */

/** @typedef {Pick<Api.EventSummary, "start" | "ramp_in_s">} Schedule */

/** The estimate of the node's time lags by the latency of one response. */
export const CLOCK_TOLERANCE_MILLIS = 1000;
/** A region lets slow appliances begin up to this long before the start, so that the target holds at the start. */
const MAX_LEAD_MILLIS = 600_000;

/** A device that has not received a release holds its curtailment for at most this long. */
const MAX_LEASE_MILLIS = 900_000;

/**
 * Returns whether a device that missed the event's cancel can still have a lease.
 *
 * @param {Api.EventSummary} event
 * @param {number} nowMillis
 */
export function mayHaveLeases(event, nowMillis) {
  const isStoppedEarly = event.state === "cancelled" || event.locally_cancelled_regions.length > 0;
  return isStoppedEarly && nowMillis < Date.parse(event.hard_end) + MAX_LEASE_MILLIS;
}

/**
 * @param {Api.EventStatus} status
 * @param {number} nowMillis
 */
export function hasUnconfirmedReleases({ event, regions }, nowMillis) {
  return mayHaveLeases(event, nowMillis) && regions.some((region) => region.unconfirmed_release_count > 0);
}

/** @param {Schedule} event */
export function getRampInStartMillis(event) {
  return Date.parse(event.start) - event.ramp_in_s * 1000;
}

/** @param {Schedule} event */
export function getEarliestBeginMillis(event) {
  return Math.min(getRampInStartMillis(event), Date.parse(event.start) - MAX_LEAD_MILLIS);
}

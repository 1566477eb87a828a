/** @file Builds answers of the API for the console's unit tests. */

import { RoundHistory } from "../../main/resources/console/scripts/model/round-history.js";

export const START_MILLIS = Date.parse("2027-07-01T22:00:00Z");
export const ROUND_INTERVAL_MILLIS = 10_000;

/**
 * Returns rounds at intervals of 10 s from the start, each with a target and a measurement of 50 MW.
 *
 * @param {number} firstRound
 * @param {number} lastRound
 * @returns {Api.RoundStatus[]}
 */
export function createRounds(firstRound, lastRound) {
  return Array.from({ length: lastRound - firstRound + 1 }, (_, index) => ({
    round: firstRound + index,
    time: new Date(START_MILLIS + (firstRound + index - 1) * ROUND_INTERVAL_MILLIS).toISOString(),
    revision: 1,
    epoch: 1,
    control_index: firstRound + index,
    target_mw: 50,
    measured_mw: 50,
    margin_mw: 0.5,
    added_count: 2,
    released_count: 1,
  }));
}

/**
 * @param {string} region
 * @param {Partial<Api.RegionEventStatus>} [overrides]
 * @returns {Api.RegionEventStatus}
 */
export function createRegion(region, overrides) {
  return {
    region,
    state: "active",
    is_cancelled_locally: false,
    revision: 1,
    share_mw: 50,
    measured_mw: 50,
    margin_mw: 0.5,
    shortfall_mw: 0,
    alarms: [],
    selected_count: 100,
    assigned_count: 100,
    assigned_home_count: 90,
    confirmed_count: 100,
    curtailed_count: 100,
    opted_out_count: 0,
    unconfirmed_release_count: 0,
    unobserved_count: 0,
    rebound: [],
    rounds: createRounds(1, 12),
    ...overrides,
  };
}

/**
 * Returns an event of 100 MW, which north and south share and deliver.
 *
 * @param {Partial<Api.EventStatus>} [overrides]
 * @param {Api.EventSummary["state"]} [state]
 */
export function createLiveEvent(overrides, state = "active") {
  /** @type {Api.EventStatus} */
  const status = {
    event: {
      event_id: "E1",
      state,
      revision: 1,
      scope: {},
      target_mw: 100,
      start: new Date(START_MILLIS).toISOString(),
      earliest_command: new Date(START_MILLIS - 600_000).toISOString(),
      end: "2027-07-01T23:00:00Z",
      hard_end: "2027-07-01T23:06:00Z",
      restore_window_s: 360,
      ramp_in_s: 0,
      priority: 50,
      shares_mw: { north: 50, south: 50 },
      left_out_regions: [],
      locally_cancelled_regions: [],
    },
    measured_mw: 100,
    shortfall_mw: 0,
    command_limit_percent: 150,
    alarms: [],
    assigned_count: 200,
    confirmed_count: 200,
    pending_regions: [],
    unreachable_regions: [],
    unmeasured_regions: [],
    age_ms: 0,
    regions: [createRegion("north"), createRegion("south")],
    ...overrides,
  };
  const history = new RoundHistory();
  history.mergeRounds(status.regions);
  return { status, history };
}

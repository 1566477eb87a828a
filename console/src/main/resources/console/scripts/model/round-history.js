/** @file Accumulates an event's rounds over polls, so that each poll transfers only the new ones. */

import { listCellStatuses } from "./cells.js";

const MINIMUM_ROUND_TIMEOUT_MILLIS = 30_000;

/** @param {Api.EventSummary["state"]} state */
export function isDispatching(state) {
  return state === "scheduled" || state === "active" || state === "paused";
}

/**
 * Returns the age at which a round's measurement no longer describes the present: three round intervals, or 30 s.
 *
 * @param {Api.RoundStatus[]} rounds
 */
export function getRoundTimeoutMillis(rounds) {
  return Math.max(MINIMUM_ROUND_TIMEOUT_MILLIS, 3 * estimateRoundIntervalMillis(rounds.slice(-6)));
}

/**
 * Returns the median of the intervals, which one outage or one early round does not affect, or 0.
 *
 * @param {Api.RoundStatus[]} rounds
 */
export function estimateRoundIntervalMillis(rounds) {
  const times = rounds.map((round) => Date.parse(round.time));
  const gaps = times.slice(1).map((time, index) => time - (times[index] ?? time));
  return gaps.sort((first, second) => first - second)[(gaps.length - 1) >> 1] ?? 0;
}

export class RoundHistory {
  /**
   * The `after_round` of the next poll. The API has one for all regions, so a region that is cut off or has all of
   * its rounds here is left out of it.
   */
  afterRound = 0;
  /** @type {Map<string, Api.RoundStatus[]>} */
  #roundsByRegion = new Map();
  /** @type {Set<string>} */
  #completeRegions = new Set();

  /**
   * Returns the rounds of a cell, or of a region that has only one, from the first, without gaps.
   *
   * @param {string} region
   */
  getRounds(region) {
    return this.#roundsByRegion.get(region) ?? [];
  }

  /** @param {Api.RegionEventStatus[]} statuses the answer to a poll with the present `afterRound` */
  mergeRounds(statuses) {
    const regions = listCellStatuses(statuses);
    for (const { region, state, rounds } of regions) {
      const knownRounds = this.getRounds(region);
      if (knownRounds.length >= this.afterRound) {
        this.#roundsByRegion.set(region, knownRounds.concat(rounds.slice(knownRounds.length - this.afterRound)));
        if (!isDispatching(state)) {
          this.#completeRegions.add(region);
        }
      }
    }
    const openCounts = regions
      .filter(({ region }) => !this.#completeRegions.has(region))
      .map(({ region }) => this.getRounds(region).length);
    const allCounts = [...this.#roundsByRegion.values()].map((rounds) => rounds.length);
    this.afterRound = openCounts.length > 0 ? Math.min(...openCounts) : Math.max(0, ...allCounts);
  }
}

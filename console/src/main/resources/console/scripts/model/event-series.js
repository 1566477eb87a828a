/** @file Sums the cells' rounds, which are not synchronized, into one time series. */

import { expandCells } from "./cells.js";
import { sumMarginsMw } from "./margin.js";
import { estimateRoundIntervalMillis, getRoundTimeoutMillis, isDispatching } from "./round-history.js";

/** @import { LiveEvent } from "./monitor.js" */

/**
 * @typedef {object} EventSample
 * @property {number} timeMillis
 * @property {number} targetMw
 * @property {number | undefined} measuredMw the sum over the regions that had a recent measurement
 * @property {number} marginMw
 * @property {boolean} isComplete whether every region had one
 * @property {number} addedCount
 * @property {number} releasedCount
 * @property {boolean} followsGap whether no region had a round for more than the round timeout before this sample
 */

const MAX_SAMPLE_COUNT = 300;
const MINIMUM_BUCKET_MILLIS = 2000;

/**
 * Returns at most about 300 samples, oldest first. Each has the state after the last round of its time bucket.
 *
 * @param {LiveEvent} liveEvent
 * @returns {EventSample[]}
 */
export function createEventSeries({ status: regionalStatus, history }) {
  const status = expandCells(regionalStatus);
  const regions = Object.keys(status.event.shares_mw).map((name) => describeRegion({ status, history }, name));
  const entries = regions
    .flatMap((region) =>
      region.rounds.map((round, roundIndex) => ({ region, round, roundIndex, timeMillis: Date.parse(round.time) })),
    )
    .sort((first, second) => first.timeMillis - second.timeMillis);
  const startMillis = entries[0]?.timeMillis ?? 0;
  const spanMillis = (entries.at(-1)?.timeMillis ?? 0) - startMillis;
  // A power of two, so that the buckets do not move with every new round.
  const bucketMillis =
    MINIMUM_BUCKET_MILLIS *
    2 ** Math.max(0, Math.ceil(Math.log2(spanMillis / MAX_SAMPLE_COUNT / MINIMUM_BUCKET_MILLIS)));
  /** @param {number} timeMillis */
  const getBucket = (timeMillis) => Math.floor((timeMillis - startMillis) / bucketMillis);

  /** @type {EventSample[]} */
  const samples = [];
  let changes = { addedCount: 0, releasedCount: 0, followsGap: false };
  entries.forEach(({ region, round, roundIndex, timeMillis }, index) => {
    region.lastRound = round;
    region.expiryMillis = timeMillis + computeValidityMillis(region, timeMillis, region.rounds[roundIndex + 1]);
    changes.addedCount += round.added_count;
    changes.releasedCount += round.released_count;
    changes.followsGap ||= timeMillis - (entries[index - 1]?.timeMillis ?? timeMillis) > region.timeoutMillis;
    if (getBucket(timeMillis) !== getBucket(entries[index + 1]?.timeMillis ?? Infinity)) {
      samples.push({ timeMillis, ...changes, ...sumRegions(regions, timeMillis) });
      changes = { addedCount: 0, releasedCount: 0, followsGap: false };
    }
  });
  return samples;
}

/**
 * @param {LiveEvent} liveEvent
 * @param {string} name
 */
function describeRegion({ status, history }, name) {
  const rounds = history.getRounds(name);
  const state = status.regions.find(({ region }) => region === name)?.state;
  return {
    shareMw: status.event.shares_mw[name] ?? 0,
    rounds,
    timeoutMillis: getRoundTimeoutMillis(rounds),
    intervalMillis: estimateRoundIntervalMillis(rounds),
    isRunning: state !== undefined && isDispatching(state),
    expiryMillis: 0,
    lastRound: /** @type {Api.RoundStatus | undefined} */ (undefined),
  };
}

/**
 * Returns how long a round's measurement counts: one interval if an outage or the region's stop follows it.
 *
 * @param {ReturnType<typeof describeRegion>} region
 * @param {number} roundMillis
 * @param {Api.RoundStatus | undefined} nextRound
 */
function computeValidityMillis({ isRunning, timeoutMillis, intervalMillis }, roundMillis, nextRound) {
  if (!nextRound) {
    return isRunning ? timeoutMillis : intervalMillis;
  }
  const gapMillis = Date.parse(nextRound.time) - roundMillis;
  return gapMillis > 3 * intervalMillis ? intervalMillis : gapMillis;
}

/**
 * A region without a valid measurement is unknown, even if it has stopped since: its devices may have been curtailed.
 *
 * @param {ReturnType<typeof describeRegion>[]} regions
 * @param {number} timeMillis
 */
function sumRegions(regions, timeMillis) {
  const sum = { targetMw: 0, measuredMw: /** @type {number | undefined} */ (undefined), isComplete: true };
  const measuredRounds = [];
  for (const { shareMw, expiryMillis, lastRound } of regions) {
    const targetMw = lastRound?.target_mw ?? shareMw;
    sum.targetMw += targetMw;
    if (lastRound?.measured_mw !== undefined && timeMillis <= expiryMillis) {
      sum.measuredMw = (sum.measuredMw ?? 0) + lastRound.measured_mw;
      measuredRounds.push(lastRound);
    } else if (targetMw > 0) {
      sum.isComplete = false;
    }
  }
  return { ...sum, marginMw: sumMarginsMw(measuredRounds) };
}

/** @file Sums the regions' rounds, which are not synchronized, into one time series. */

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
export function createEventSeries({ status, history }) {
  const regions = Object.keys(status.event.shares_mw).map((name) => describeRegion({ status, history }, name));
  const entries = regions
    .flatMap((region) => region.rounds.map((round) => ({ region, round, timeMillis: Date.parse(round.time) })))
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
  entries.forEach(({ region, round, timeMillis }, index) => {
    region.lastRound = round;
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
  const timeoutMillis = getRoundTimeoutMillis(rounds);
  return {
    shareMw: status.event.shares_mw[name] ?? 0,
    rounds,
    timeoutMillis,
    // No round is expected from a region that is cut off or has stopped, so its last one counts for one interval.
    finalTimeoutMillis: state && isDispatching(state) ? timeoutMillis : estimateRoundIntervalMillis(rounds),
    hasStopped: state !== undefined && !isDispatching(state),
    lastRound: /** @type {Api.RoundStatus | undefined} */ (undefined),
  };
}

/**
 * @param {ReturnType<typeof describeRegion>[]} regions
 * @param {number} timeMillis
 */
function sumRegions(regions, timeMillis) {
  const sum = { targetMw: 0, measuredMw: /** @type {number | undefined} */ (undefined), marginMw: 0, isComplete: true };
  for (const { shareMw, rounds, timeoutMillis, finalTimeoutMillis, hasStopped, lastRound } of regions) {
    const isFinalRound = lastRound === rounds.at(-1);
    const maxAgeMillis = isFinalRound ? finalTimeoutMillis : timeoutMillis;
    const targetMw = lastRound?.target_mw ?? shareMw;
    sum.targetMw += targetMw;
    if (lastRound?.measured_mw !== undefined && timeMillis - Date.parse(lastRound.time) <= maxAgeMillis) {
      sum.measuredMw = (sum.measuredMw ?? 0) + lastRound.measured_mw;
      sum.marginMw = Math.hypot(sum.marginMw, lastRound.margin_mw ?? 0);
    } else if (targetMw > 0 && !(hasStopped && isFinalRound)) {
      // A region that has stopped sheds nothing. Any other is unknown.
      sum.isComplete = false;
    }
  }
  return sum;
}

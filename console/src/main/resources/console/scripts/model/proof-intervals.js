/** @file The intervals of a device's proof, each with its contribution to the row's shed. */

const IMPOSSIBLE_FLAG = 4;
const INTERVAL_COUNT_SHIFT = 8;
const CURTAILED_WINDOW_PRECEDENCE = 7;
/** @type {[bit: number, label: string][]} */
const READING_FLAGS = [
  [2, "Conflict"],
  [IMPOSSIBLE_FLAG, "Impossible"],
  [8, "Corrected"],
  [16, "Split"],
  [32, "Estimated"],
];

/**
 * Returns the intervals of the window, and those around it that have a reading. A long row is one interval.
 * `shedWh` is absent if one does not count.
 *
 * @param {Api.DeviceProof} proof
 * @param {Api.VerificationParameters} parameters
 */
export function listProofIntervals(
  { row, readings, baseline_wh: baselines, ramp_in_baseline_wh: rampInBaselines = [] },
  parameters,
) {
  const intervalMillis = parameters.interval_seconds * 1000;
  const startMillis = Date.parse(parameters.window_start);
  const windowCount = (Date.parse(parameters.window_end) - startMillis) / intervalMillis;
  const settledEnd = findSettledEnd(row.participant, windowCount);
  /** @type {[endOffset: number, name: string][]} */
  const periods = [
    [0, "Ramp-in"],
    [windowCount, "Event"],
    [windowCount + (parameters.event?.ramp_out_interval_count ?? 0), "Ramp-out"],
  ];
  const indexesByOffset = new Map(readings.interval_offsets.map((offset, index) => [offset, index]));
  const allBaselines = [...rampInBaselines, ...baselines];
  const getIntervalCount = (/** @type {number} */ offset) =>
    Math.max(1, (readings.flags[indexesByOffset.get(offset) ?? -1] ?? 0) >> INTERVAL_COUNT_SHIFT);
  const offsets = [];
  for (let offset = -rampInBaselines.length; offset < baselines.length; offset += getIntervalCount(offset)) {
    offsets.push(offset);
  }
  return offsets
    .map((offset) => {
      const end = offset + getIntervalCount(offset);
      /** @type {(number | null)[]} */
      const parts = allBaselines.slice(offset + rampInBaselines.length, end + rampInBaselines.length);
      const baselineWh = parts.includes(null) ? null : parts.reduce((sum, part) => Number(sum) + Number(part), 0);
      const index = indexesByOffset.get(offset) ?? -1;
      const meteredWh = readings.energy_wh[index];
      const flags = readings.flags[index] ?? 0;
      const periodOffset = offset < 0 && end > 0 && windowCount > 0 ? 0 : offset;
      const isOverrun = offset >= windowCount && 2 * settledEnd >= offset + end;
      const period = isOverrun ? "Event" : (periods.find(([endOffset]) => periodOffset < endOffset)?.[1] ?? "Rebound");
      const isUnsettled =
        offset < windowCount &&
        row.missed_release?.unsettled_intervals.some((range) => range.start < end && offset < range.end);
      const share = isUnsettled ? 0 : computeShare(row.participant, offset, end);
      const isExcluded = share === 0;
      const exclusions = [
        isExcluded && "Not credited to this event",
        !row.participant.treated && "Control group",
        row.flags.includes("faulty_meter") && "Faulty meter",
        !isExcluded && meteredWh === undefined && "Missing",
        !isExcluded && baselineWh === null && "No baseline",
      ].filter(Boolean);
      const isCounted = period !== "Rebound" && exclusions.length === 0 && !(flags & IMPOSSIBLE_FLAG);
      return {
        timeMillis: startMillis + offset * intervalMillis,
        endMillis: startMillis + end * intervalMillis,
        period,
        baselineWh: baselineWh ?? undefined,
        meteredWh,
        shedWh: isCounted ? share * (Number(baselineWh) - Number(meteredWh)) : undefined,
        notes: [
          ...exclusions,
          ...(isOverrun ? ["Overrun: the device had missed its release"] : []),
          ...(end > offset + 1 ? [`Reading of ${(end - offset) * parameters.interval_seconds} s`] : []),
          ...(share > 0 && share < 1 ? [`${(100 * share).toFixed(1)}% credited to this event`] : []),
          ...READING_FLAGS.filter(([bit]) => flags & bit).map(([, label]) => label),
        ],
      };
    })
    .filter(({ period, meteredWh }) => period === "Event" || meteredWh !== undefined);
}

/**
 * Returns the offset at which the window ends or, for a device that had missed its release, its overrun.
 *
 * @param {Api.Participant} participant
 * @param {number} windowCount
 */
function findSettledEnd({ interval_shares: shares = [] }, windowCount) {
  const settled = shares.filter((share) => share.own_weight > 0 && share.precedence === CURTAILED_WINDOW_PRECEDENCE);
  return Math.max(windowCount, ...settled.map((share) => share.end));
}

/**
 * Returns the event's share of a reading that covers the offsets from `start` to `end`, exclusive.
 *
 * @param {Api.Participant} participant
 * @param {number} start
 * @param {number} end
 */
function computeShare(participant, start, end) {
  if (participant.excluded_intervals.some((range) => range.start <= start && end <= range.end)) {
    return 0;
  }
  const shares = (participant.interval_shares ?? []).filter((share) => share.start < end && start < share.end);
  const maxPrecedence = Math.max(...shares.map((share) => share.precedence));
  let ownWeight = 0;
  let totalWeight = 0;
  for (const share of shares.filter(({ precedence }) => precedence === maxPrecedence)) {
    const overlapCount = Math.min(end, share.end) - Math.max(start, share.start);
    ownWeight += overlapCount * share.own_weight;
    totalWeight += overlapCount * share.total_weight;
  }
  return totalWeight === 0 ? 1 : ownWeight / totalWeight;
}

/**
 * Returns whether an interval of the rebound period had ended when the version was published.
 *
 * @param {Api.RegionalManifest} manifest
 */
export function hasReboundInterval({ published_at: publishedAt, parameters }) {
  const intervalCount = (parameters.event?.ramp_out_interval_count ?? 0) + 1;
  return (
    Date.parse(publishedAt) >= Date.parse(parameters.window_end) + intervalCount * parameters.interval_seconds * 1000
  );
}

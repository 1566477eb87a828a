/** @file The intervals of a device's proof, each with its contribution to the row's shed. */

const IMPOSSIBLE_FLAG = 4;
/** @type {[bit: number, label: string][]} */
const READING_FLAGS = [
  [2, "Conflict"],
  [IMPOSSIBLE_FLAG, "Impossible"],
  [8, "Corrected"],
  [16, "Split"],
  [32, "Estimated"],
];

/**
 * Returns the intervals of the window, and those around it that have a reading. `shedWh` is absent if one does not count.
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
  /** @type {[endOffset: number, name: string][]} */
  const periods = [
    [0, "Ramp-in"],
    [windowCount, "Event"],
    [windowCount + (parameters.event?.ramp_out_interval_count ?? 0), "Ramp-out"],
  ];
  const indexesByOffset = new Map(readings.interval_offsets.map((offset, index) => [offset, index]));
  return [...rampInBaselines, ...baselines]
    .map((/** @type {number | null} */ baselineWh, position) => {
      const offset = position - rampInBaselines.length;
      const index = indexesByOffset.get(offset) ?? -1;
      const meteredWh = readings.energy_wh[index];
      const flags = readings.flags[index] ?? 0;
      const period = periods.find(([endOffset]) => offset < endOffset)?.[1] ?? "Rebound";
      const isExcluded = row.participant.excluded_intervals.some(({ start, end }) => start <= offset && offset < end);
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
        period,
        baselineWh: baselineWh ?? undefined,
        meteredWh,
        shedWh: isCounted ? Number(baselineWh) - Number(meteredWh) : undefined,
        notes: [...exclusions, ...READING_FLAGS.filter(([bit]) => flags & bit).map(([, label]) => label)],
      };
    })
    .filter(({ period, meteredWh }) => period === "Event" || meteredWh !== undefined);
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

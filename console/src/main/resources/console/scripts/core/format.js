/** @file The text forms of numbers and names. An unknown value is a dash, never zero. */

export const UNKNOWN = "–";

const MAX_NAME_COUNT = 4;

/** @type {Map<number, Intl.NumberFormat>} */
const numberFormats = new Map();

/**
 * @param {number | undefined} value
 * @param {number} [fractionDigitCount]
 */
export function formatNumber(value, fractionDigitCount = 0) {
  const format =
    numberFormats.get(fractionDigitCount) ??
    new Intl.NumberFormat("en-US", {
      minimumFractionDigits: fractionDigitCount,
      maximumFractionDigits: fractionDigitCount,
      signDisplay: "negative",
    });
  numberFormats.set(fractionDigitCount, format);
  return value === undefined ? UNKNOWN : format.format(value).replace("-", "−");
}

/**
 * @param {number | undefined} value
 * @param {number} significantDigitCount
 */
export function formatEstimate(value, significantDigitCount) {
  return value === undefined ? UNKNOWN : `≈ ${formatNumber(Number(value.toPrecision(significantDigitCount)))}`;
}

/**
 * Formats a power or an energy with one to three decimals, so that `scale` gets about four significant digits.
 *
 * @param {number | undefined} value
 * @param {number} [scale] a related value, so that a column has one precision
 */
export function formatQuantity(value, scale = value ?? 0) {
  return formatNumber(value, Math.abs(scale) >= 100 ? 1 : Math.abs(scale) >= 10 ? 2 : 3);
}

/**
 * Formats a target without rounding it.
 *
 * @param {number} megawatts
 */
export function formatTarget(megawatts) {
  return `${megawatts.toLocaleString("en-US", { maximumFractionDigits: 6 })} MW`;
}

/**
 * @param {number} wattHours
 * @param {boolean} [hasSign] whether a positive value gets a plus sign
 */
export function formatKilowattHours(wattHours, hasSign = false) {
  return (hasSign && wattHours > 0 ? "+" : "") + formatNumber(wattHours / 1000, 3);
}

/**
 * @param {number | undefined} part
 * @param {number | undefined} whole
 */
export function formatPercent(part, whole) {
  if (part === undefined || !whole) {
    return UNKNOWN;
  }
  // Rounded down, so that 100% means all.
  return `${formatNumber(Math.floor((1000 * part) / whole) / 10, 1)}%`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  const seconds = Math.max(0, Math.round(millis / 1000));
  const minutes = Math.round(seconds / 60);
  if (seconds < 120) {
    return `${seconds} s`;
  }
  if (minutes < 60) {
    return `${minutes} min`;
  }
  return `${Math.floor(minutes / 60)} h${minutes % 60 === 0 ? "" : ` ${minutes % 60} min`}`;
}

/**
 * Turns a snake_case constant of the API into a label.
 *
 * @param {string} name
 */
export function formatConstant(name) {
  const words = name.replaceAll("_", " ").replace(/^ev /, "EV ").replace("opt out", "opt-out");
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/**
 * @param {Pick<Api.EventSummary, "scope"> & Partial<Api.EventSummary>} event
 * @param {number} [maxNameCount] of each filter
 */
export function formatScope(
  {
    scope,
    left_out_regions: leftOut = [],
    left_out_cells: leftOutCells = [],
    locally_cancelled_regions: cancelled = [],
  },
  maxNameCount = MAX_NAME_COUNT,
) {
  /** @type {(noun: string, names?: string[]) => string} */
  const formatFilter = (noun, names) => formatNames(noun, names, undefined, maxNameCount);
  const filters = [
    formatFilter("region", scope.regions),
    formatFilter("substation", scope.substations),
    formatFilter("feeder", scope.feeders),
    formatFilter("program", scope.programs),
    formatFilter("type", scope.device_types?.map(formatConstant)),
  ];
  const parts = [
    filters.filter(Boolean).join(" · ") || "Whole fleet",
    leftOut.length > 0 &&
      `${formatFilter("region", leftOut)}${leftOutCells.length > 0 ? ` (${formatFilter("cell", leftOutCells)})` : ""} left out`,
    cancelled.length > 0 && `${formatFilter("region", cancelled)} cancelled locally`,
  ];
  return parts.filter(Boolean).join(" · ");
}

/** @param {Api.Exemption} exemption */
export function formatCoverage(exemption) {
  const homes = formatNames("home", exemption.home_ids, exemption.home_count);
  return [homes, formatNames("device", exemption.device_ids, exemption.device_count)].filter(Boolean).join(" · ");
}

/**
 * Lists the first few names. Returns the empty string if there are none.
 *
 * @param {string} noun
 * @param {string[] | undefined} names
 * @param {number} [totalCount] if `names` is itself truncated
 * @param {number} [maxNameCount]
 */
export function formatNames(noun, names = [], totalCount = names.length, maxNameCount = MAX_NAME_COUNT) {
  const shown = names.slice(0, maxNameCount);
  const rest = totalCount > shown.length ? ` and ${formatNumber(totalCount - shown.length)} more` : "";
  return totalCount === 0 ? "" : `${formatConstant(noun)}${totalCount === 1 ? "" : "s"} ${shown.join(", ")}${rest}`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number | undefined} getValue an absent value counts as zero
 */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}

/**
 * Formats a sum of counts. If some are unknown, it is a lower bound; a lower bound of 0 is unknown.
 *
 * @param {(number | undefined)[]} counts
 */
export function formatSum(counts) {
  const sum = sumValues(counts, (count) => count);
  if (!counts.includes(undefined)) {
    return formatNumber(sum);
  }
  return sum > 0 ? `≥ ${formatNumber(sum)}` : UNKNOWN;
}

/**
 * Formats the sum of a count over an event's regions, including those that did not answer.
 *
 * @param {Api.EventStatus | undefined} status
 * @param {keyof Api.RegionEventStatus & `${string}_count`} field
 */
export function formatEventCount(status, field) {
  return status
    ? formatSum([...status.regions.map((region) => region[field]), ...status.unreachable_regions.map(() => undefined)])
    : UNKNOWN;
}

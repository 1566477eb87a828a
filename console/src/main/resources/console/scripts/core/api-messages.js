/** @file Rewrites the API's messages with the forms' field names, units and time zone. */

import { formatDuration, formatTarget } from "./format.js";

/** @import { TimeZone } from "./time-zone.js" */

const FIELD_LABELS = new Map([
  ["start", "the start"],
  ["end", "the end"],
  ["until", "the end"],
  ["event_id", "event ID"],
  ["device_id", "device ID"],
  ["device_ids", "device IDs"],
  ["home_id", "home ID"],
  ["home_ids", "home IDs"],
  ["exemption_id", "exemption"],
  ["regions", "regions"],
  ["expected_regions", "the confirmed regions"],
  ["scope.feeders", "feeders"],
  ["scope.substations", "substations"],
  ["scope.programs", "the program"],
]);

/** The fields that messages also name without a value. */
const QUANTITY_LABELS = new Map([
  ["target_mw", "the target"],
  ["total_mw", "the total"],
  ["max_rebound_mw", "the rebound limit"],
  ["max_ramp_mw_per_minute", "the return limit"],
  ["restore_window_s", "the restore window"],
  ["ramp_in_s", "the ramp-in"],
  ["ramp_s", "the ramp"],
  ["duration_s", "the duration"],
  ["precool_s", "the pre-cooling"],
  ["setpoint_offset_celsius", "the setpoint offset"],
  ["cycling_off_percent", "the cycling"],
]);
const QUANTITY_PATTERN = new RegExp(
  `(?<=^| )(${[...QUANTITY_LABELS.keys()].join("|")})\\b(?:=(\\d+(?:\\.\\d+)?(?:E-?\\d+)?))?`,
  "g",
);

/**
 * @param {string} field
 * @param {string | undefined} value
 */
function describeQuantity(field, value) {
  if (value === undefined) {
    return `${QUANTITY_LABELS.get(field)}`;
  }
  const text = field.endsWith("_s") ? formatDuration(Number(value) * 1000) : formatTarget(Number(value));
  return `${QUANTITY_LABELS.get(field)} of ${field.includes("_mw") || field.endsWith("_s") ? text : value}${field.endsWith("_per_minute") ? " a minute" : ""}`;
}

/**
 * Replaces only the command line's options, because a message about a file quotes the user's own text.
 *
 * @param {string} message
 */
function localizeFileMessage(message) {
  return message
    .replace(/state the date format, as in --date-format \S+/, "choose the Date format")
    .replace(
      /If a column has another name, pass --mapping with .*/,
      "Rename the column, or choose a Mapping that does.",
    )
    .replace(/([Pp])ass --mapping with/, (_, letter) => `${letter === "P" ? "C" : "c"}hoose a saved Mapping with`);
}

/**
 * @param {string} message
 * @param {TimeZone} [timeZone] without it, times stay in UTC
 */
export function localizeMessage(message, timeZone) {
  if (/, line \d+: |pass --mapping/.test(message)) {
    return localizeFileMessage(message);
  }
  return message
    .replace(/ (To proceed, send|Repeat the request with) .*/, "")
    .replace(/ \(--[a-z-]+\)/g, "")
    .replace(/step's start=/, "step's start, ")
    .replace(/at most one of immediate and ramp_s/, "a ramp or the override, and not both")
    .replace(/\b\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (time) =>
      !timeZone || Number.isNaN(Date.parse(time)) ? time : timeZone.formatDateTime(time),
    )
    .replace(/^scope: scope\.(\w+) must have (\d+ to \d+) elements.*/, "Enter $2 $1, or leave the field blank")
    .replace(/^Cancelled event_ids=\[(.*)\]$/, (_, ids) => (ids ? `Cancelled: ${ids}.` : "No event was running."))
    .replace(QUANTITY_PATTERN, (_, field, value) => describeQuantity(field, value))
    .replace(/\b([a-z_.]+)(?:=|: (?=\[))(?:\[(.*?)\])?/g, (match, field, list = "") =>
      FIELD_LABELS.has(field) ? `${FIELD_LABELS.get(field)} ${list}` : match,
    )
    .replace(/(?<=^| )([a-z]+(?:_[a-z]+)*)(?:=(?:\[(.*?)\])?|(?<=_id): )/g, (_, field, list = "") => {
      return `${field.replace(/_id(s?)$/, " ID$1").replaceAll("_", " ")} ${list}`;
    })
    .replace(/(?<=^|\. )[a-z]/g, (letter) => letter.toUpperCase());
}

/** @file Rewrites the API's messages with the forms' field names, units and time zone. */

import { formatTarget } from "./format.js";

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
]);

/**
 * No message names a value in seconds, because the forms' controls have the API's limits in minutes.
 *
 * @param {string} message
 * @param {TimeZone} [timeZone] without it, times stay in UTC
 */
export function localizeMessage(message, timeZone) {
  // A message about a line of a file quotes the user's own text.
  if (/, line \d+: /.test(message)) {
    return message;
  }
  return (
    message
      .replace(/ (To proceed, send|Repeat the request with) .*/, "")
      .replace(/\b\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (time) =>
        !timeZone || Number.isNaN(Date.parse(time)) ? time : timeZone.formatDateTime(time),
      )
      .replace(/^scope: scope\.(\w+) must have (\d+ to \d+) elements/, "Enter $2 $1, or leave the field blank")
      .replace(/^Cancelled event_ids=\[(.*)\]$/, (_, ids) => (ids ? `Cancelled: ${ids}.` : "No event was running."))
      // A preview shows the capacity for the whole event, and the guard compares with another figure.
      .replace(/ times the capacity of /, " times the capacity at the start, ")
      .replace(/\btarget_mw=(\d+(\.\d+)?(E\d+)?)/g, (_, value) => `the target of ${formatTarget(Number(value))}`)
      .replace(/\b([a-z_.]+)(?:=|: (?=\[))(?:\[(.*?)\])?/g, (match, field, list = "") =>
        FIELD_LABELS.has(field) ? `${FIELD_LABELS.get(field)} ${list}` : match,
      )
      .replace(/(?<=^| )([a-z]+(?:_[a-z]+)*)(?:=(?:\[(.*?)\])?|(?<=_id): )/g, (_, field, list = "") => {
        return `${field.replace(/_id(s?)$/, " ID$1").replaceAll("_", " ")} ${list}`;
      })
      .replace(/(?<=^|\. )[a-z]/g, (letter) => letter.toUpperCase())
  );
}

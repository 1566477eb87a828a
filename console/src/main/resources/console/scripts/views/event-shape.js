/** @file An event's scope, action and limits, as rows of properties. */

import { formatDuration, formatScope, formatTarget } from "../core/format.js";

/**
 * A row has no value if the event keeps the default.
 *
 * @param {Api.EventSummary} event
 * @returns {[label: string, value: string | undefined, defaultText: string][]}
 */
export function listShapeRows({ load_shape: shape = {} }) {
  const { setpoint_offset_celsius: offset, cycling_off_percent: offPercent, precool_s: precoolSeconds } = shape;
  const { max_rebound_mw: reboundMw, max_ramp_mw_per_minute: rampMw } = shape;
  const offsetText = offset ? `Setpoint offset of ${offset} °C` : undefined;
  return [
    ["Thermostats", offPercent ? `Cycling, ${offPercent}% off` : offsetText, "The cluster's default action"],
    [
      "Pre-cooling",
      precoolSeconds ? `${formatDuration(precoolSeconds * 1000)} before the curtailment` : undefined,
      "None",
    ],
    ["Rebound limit", reboundMw ? formatTarget(reboundMw) : undefined, "None"],
    ["Return limit", rampMw ? `${formatTarget(rampMw)} a minute` : undefined, "Only the fleet's"],
  ];
}

/**
 * Returns the terms of `event`, each with its value in `present` if that differs. Some appear only then.
 *
 * @param {Api.EventSummary} event
 * @param {Api.EventSummary} present
 * @returns {[label: string, value: string, presentValue: string | undefined][]}
 */
export function compareTerms(event, present) {
  /** @type {(summary: Api.EventSummary) => { label: string, value: string, isAlwaysShown?: boolean }[]} */
  const listRows = (summary) => [
    { label: "Name", value: summary.name ?? "None" },
    { label: "Scope", value: formatScope(summary, Infinity), isAlwaysShown: true },
    { label: "Priority", value: String(summary.priority), isAlwaysShown: true },
    { label: "Ramp-in", value: formatDuration(summary.ramp_in_s * 1000) },
    { label: "Restore window", value: formatDuration(summary.restore_window_s * 1000) },
    ...listShapeRows(summary).map(([label, value, text]) => ({ label, value: value ?? text, isAlwaysShown: true })),
  ];
  const presentRows = listRows(present);
  return listRows(event).flatMap(({ label, value, isAlwaysShown }, index) => {
    const presentValue = presentRows[index]?.value === value ? undefined : presentRows[index]?.value;
    return isAlwaysShown || presentValue !== undefined ? [[label, value, presentValue]] : [];
  });
}

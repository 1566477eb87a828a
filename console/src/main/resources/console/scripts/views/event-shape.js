/** @file An event's action and its limits on the return of load, as rows of properties. */

import { formatDuration, formatTarget } from "../core/format.js";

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

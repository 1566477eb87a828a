/** @file The return of an event's load, against its limits. */

import { formatQuantity } from "../core/format.js";
import { renderCallout, renderProperties } from "./components.js";

/**
 * @param {Api.LoadReturn | undefined} loadReturn
 * @param {Api.LoadShape | undefined} shape
 * @param {boolean} [hasStopped] whether a measurement may have raised the planned peak
 * @param {string} [missingRegions] those that have not answered
 */
export function renderLoadReturn(loadReturn, shape, hasStopped = false, missingRegions = "") {
  if (!loadReturn) {
    return undefined;
  }
  /** @type {(valueMw: number, limitMw?: number) => string} */
  const formatPower = (valueMw, limitMw) =>
    `${formatQuantity(valueMw, valueMw)} MW${limitMw === undefined ? "" : `; the limit is ${formatPower(limitMw)}`}`;
  const excesses = Object.entries({
    "the rebound limit": loadReturn.rebound_excess_mw,
    "the ramp limit": loadReturn.ramp_excess_mw_per_minute,
    "the ramp limit, if all leases expire,": loadReturn.lease_excess_mw_per_minute,
  });
  for (const [feeder, excessMw] of Object.entries(loadReturn.feeder_excess_mw)) {
    excesses.push([`the limit of feeder ${feeder}`, excessMw]);
  }
  return [
    renderProperties([
      [
        hasStopped ? "Peak rebound, planned or measured if higher" : "Planned peak rebound",
        formatPower(loadReturn.peak_rebound_mw, shape?.max_rebound_mw),
      ],
      ["Planned return per minute", formatPower(loadReturn.ramp_mw_per_minute, shape?.max_ramp_mw_per_minute)],
    ]),
    missingRegions && renderCallout("warning", `These figures are partial: no answer from ${missingRegions}.`),
    excesses
      .filter(([, excessMw]) => excessMw > 0)
      .map(([limit, excessMw]) => renderCallout("warning", `The return exceeds ${limit} by ${formatPower(excessMw)}.`)),
  ];
}

/** @file What a device is doing, and the search for devices. */

import { renderBadge, renderLink } from "./components.js";
import { renderSearchForm } from "./forms.js";

/** @import { Context } from "../core/context.js" */
/** @import { Column } from "./components.js" */

/** @type {Record<Api.DeviceDetailsCurtailment["phase"], string>} */
const PHASE_LABELS = {
  scheduled: "Curtailment scheduled",
  active: "Curtailed",
  restore_window: "Curtailed, in the restore window",
  cancel_ramp: "Curtailed, in a cancel ramp",
  release_unconfirmed: "May be curtailed, release unconfirmed",
};

/**
 * @param {Context} context
 * @returns {Column<Api.DeviceDetails>[]}
 */
export function createStateColumns(context) {
  return [
    ["State", renderState],
    ["Action", ({ live }) => live?.curtailment?.action, "wrap"],
    [
      "Event",
      ({ live }) =>
        live?.curtailment?.event_id &&
        renderLink(getEventName(context, live.curtailment.event_id), "event", { event: live.curtailment.event_id }),
      "wrap",
    ],
    [
      "From",
      ({ live, region }) => {
        const start = live?.curtailment && findCurtailmentStart(live.commands);
        return start && context.getTimeZone(region).formatDateTime(start);
      },
    ],
    [
      "Until",
      ({ live, region }) => live?.curtailment && context.getTimeZone(region).formatDateTime(live.curtailment.until),
    ],
  ];
}

/**
 * Returns the start of the newest run of curtailments, which an amend continues.
 *
 * @param {Api.DeviceDetailsCommand[]} commands oldest first
 */
function findCurtailmentStart(commands) {
  return commands.findLast((command, index) => command.is_curtailment && !commands[index - 1]?.is_curtailment)?.start;
}

/** @param {string} [search] */
export function renderDeviceSearch(search) {
  return renderSearchForm("Home or device ID", { name: "search", value: search }, "Search", "devices");
}

/** @param {Api.DeviceDetails} device */
function renderState(device) {
  const { live, region } = device;
  if (hasMovedAway(device)) {
    return renderBadge("warning", `Unknown here: moved to ${device.destination_region}`);
  }
  if (!live) {
    return renderBadge("warning", `Unknown: no state from ${region}`);
  }
  const phase = live.curtailment?.phase;
  if (!live.is_confirmed && phase !== "release_unconfirmed") {
    return renderBadge("warning", phase ? "Unconfirmed: curtailment sent" : "Unconfirmed: no curtailment is commanded");
  }
  return phase ? renderBadge("warning", PHASE_LABELS[phase]) : "Normal operation";
}

/**
 * Returns whether the answer is that of a region that the device has left, and so describes the past.
 *
 * @param {Api.DeviceDetails} device
 */
export function hasMovedAway(device) {
  return device.enrollment === "removed" && device.destination_region !== undefined;
}

/**
 * @param {Context} context
 * @param {string} eventId
 */
function getEventName({ monitor }, eventId) {
  return monitor.unfinishedEvents.value?.find((event) => event.event_id === eventId)?.name ?? eventId;
}

/** @file Why a home has earned nothing. A present state is no cause of the past, so each has the time from which it holds. */

/** @import { TimeZone } from "../core/time-zone.js" */

/**
 * @param {Pick<Api.DeviceDetails, "device_id" | "live">[]} devices
 * @param {Api.Exemption[]} exemptions
 * @param {string} approvedAt of the newest payment run. A later exemption has affected no payment
 * @param {Pick<TimeZone, "formatDateTime">} timeZone
 */
export function explainAbsence(devices, exemptions, approvedAt, timeZone) {
  const pastCauses = exemptions.flatMap(({ kind, event_id: eventId, created_at: createdAt }) =>
    createdAt && Date.parse(createdAt) < Date.parse(approvedAt)
      ? `An ${kind === "exemption" ? "exemption" : "opt-out"} has kept its devices out of ${eventId ?? "events"} since ${timeZone.formatDateTime(createdAt)}.`
      : [],
  );
  const presentStates = devices.flatMap(({ device_id: deviceId, live }) => {
    const states = [
      live?.is_opted_out_locally && "is opted out",
      live?.is_disqualified && "has a disqualified meter",
    ].filter(Boolean);
    return states.length > 0 ? `No new event selects device ${deviceId}, because it now ${states.join(" and ")}.` : [];
  });
  return [...pastCauses, ...presentStates];
}

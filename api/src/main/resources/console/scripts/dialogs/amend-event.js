/** @file Collects, confirms and sends a new target, end or restore window of an event. */

import { encodePath } from "../core/api.js";
import { formatEstimate, formatNumber, formatTarget, sumValues } from "../core/format.js";
import { renderCallout, renderFigures } from "../views/components.js";
import { renderField } from "../views/forms.js";
import { openChangeDialog, openFormDialog } from "./dialog.js";
import { renderEventTimes } from "./event-times.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
export function openAmendDialog(context, status) {
  const { event } = status;
  const timeZone = context.getEventTimeZone(event);
  const localEnd = timeZone.formatLocal(event.end);
  const windowMinutes = Number((getRestoreWindowMillis(event) / 60_000).toFixed(2));
  const decimal = { type: "number", step: "any", required: true };
  openFormDialog(
    `Amend ${event.event_id}`,
    "Review",
    () => [
      renderField("Target (MW)", { ...decimal, name: "target", min: 0.001, value: event.target_mw }),
      renderField(`End (${timeZone.id})`, {
        type: "datetime-local",
        name: "end",
        step: 1,
        required: true,
        value: localEnd,
      }),
      renderField("Restore window (min)", { ...decimal, name: "window", min: 0, max: 120, value: windowMinutes }),
    ],
    (values) => {
      const newEnd = values.getText("end") ?? localEnd;
      const request = {
        target_mw: values.getNumber("target") === event.target_mw ? undefined : values.getNumber("target"),
        // The control leaves out zero seconds, so the texts are not comparable.
        end: Date.parse(`${newEnd}Z`) === Date.parse(`${localEnd}Z`) ? undefined : timeZone.parseLocal(newEnd),
        restore_window_s: values.getNumber("window") === windowMinutes ? undefined : values.getSeconds("window"),
      };
      if (Object.values(request).every((value) => value === undefined)) {
        throw new Error("Change the target, the end or the restore window.");
      }
      return confirmAmendment(context, status, request);
    },
  );
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 * @param {Api.AmendRequest} request
 */
async function confirmAmendment(context, status, request) {
  const { event } = status;
  const targetMw = request.target_mw ?? event.target_mw;
  const end = request.end ?? event.end;
  const windowMillis =
    request.restore_window_s === undefined ? getRestoreWindowMillis(event) : request.restore_window_s * 1000;
  const hardEnd = new Date(Date.parse(end) + windowMillis).toISOString();
  const homeCount = sumValues(status.regions, (region) => region.assigned_home_count);
  const expectedHomeCount =
    homeCount > 0 ? (homeCount * targetMw) / event.target_mw : await previewHomeCount(context, event, targetMw, end);
  const unreachableRegions = status.unreachable_regions.join(", ");
  openChangeDialog(context, {
    title: `Amend ${event.event_id}?`,
    renderDetails: () => [
      renderFigures([
        ["Target", formatTarget(targetMw), `now ${formatTarget(event.target_mw)}`],
        ["Homes", formatEstimate(expectedHomeCount, 2), `now ${formatNumber(homeCount)}`],
      ]),
      renderEventTimes(context, Object.keys(event.shares_mw), { start: event.start, end, hard_end: hardEnd }),
      unreachableRegions &&
        renderCallout("critical", `The change stays pending in ${unreachableRegions}, whose homes are not counted.`),
    ],
    confirmLabel: "Amend event",
    subject: `Amendment of ${event.event_id}`,
    sendRequest: (key, confirm) =>
      context.api.sendChange("PATCH", encodePath`v1/events/${event.event_id}`, { ...request, confirm }, key),
  });
}

/**
 * Estimates the homes of an event that has no devices yet. A failed preview must not prevent the amendment.
 *
 * @param {Context} context
 * @param {Api.EventSummary} event
 * @param {number} targetMw
 * @param {string} end
 */
function previewHomeCount(context, { scope, start, priority }, targetMw, end) {
  /** @type {Promise<Api.EventPreview>} */
  const preview = context.api.readJson("v1/event-previews", { scope, start, end, priority, target_mw: targetMw });
  return preview.then(
    ({ home_count: homeCount }) => homeCount,
    () => undefined,
  );
}

/** @param {Api.EventSummary} event */
function getRestoreWindowMillis(event) {
  return event.restore_window_s * 1000;
}

/** @file Confirms and sends the cancel of one event or of all. Both dialogs open without waiting for a request. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatCount, formatNumber, formatTarget, sumValues } from "../core/format.js";
import { renderRegionLinks } from "../views/alerts.js";
import { renderCallout, renderFigures, renderTable } from "../views/components.js";
import { renderField } from "../views/forms.js";
import { openChangeDialog } from "./dialog.js";
import { renderEventTimes } from "./event-times.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
export function openCancelDialog(context, status) {
  const { event } = status;
  const regions = Object.keys(event.shares_mw);
  openChangeDialog(context, {
    title: `Cancel ${event.event_id}${context.isCenter ? "" : ` in ${context.session.site}`}?`,
    renderDetails: () => [
      renderFigures([
        ["Target", formatTarget(event.target_mw)],
        ["Homes to release", formatNumber(countHomes(status)), formatCount(status.assigned_count, "device")],
      ]),
      renderEventTimes(context, regions, event),
      html.div(
        { class: "field-grid" },
        renderField("Ramp (min)", { type: "number", name: "ramp", min: 0, max: 120, step: "any" }, "Blank: at once."),
        renderField("Reason", { name: "reason" }, "Optional; for the audit log."),
      ),
      renderCutOffWarnings(context, regions),
    ],
    confirmLabel: "Cancel event",
    subject: `Cancel of ${event.event_id}`,
    isStop: true,
    sendRequest: (key, _, values) => {
      const body = { ramp_s: values.getSeconds("ramp"), reason: values.getText("reason") };
      return context.api.sendChange("POST", encodePath`v1/events/${event.event_id}/cancel`, body, key);
    },
  });
}

/** @param {Context} context */
export function openCancelAllDialog(context) {
  const { monitor } = context;
  openChangeDialog(context, {
    title: `Stop all events${context.isCenter ? "" : ` in ${context.session.site}`}?`,
    renderDetails: () => [
      html.p("Every running and scheduled event is cancelled, and its devices are released at once."),
      renderTable(
        "Events to cancel",
        monitor.unfinishedEvents.value ?? [],
        [
          ["Event", (event) => [event.event_id, html.small(event.name)], "wrap"],
          ["State", (event) => formatConstant(event.state)],
          ["Target", (event) => formatTarget(event.target_mw), "number"],
          ["Homes", (event) => formatNumber(countHomes(monitor.getEvent(event.event_id).value?.status)), "number"],
          ["Hard end", (event) => context.getEventTimeZone(event).formatDateTime(event.hard_end)],
        ],
        "No unfinished event is known.",
      ),
      monitor.isStale() && renderCallout("warning", "This list is stale. The cancel covers unlisted events too."),
      renderCutOffWarnings(context),
    ],
    confirmLabel: "Stop all events",
    subject: "Cancel of all events",
    isStop: true,
    sendRequest: (key) => context.api.sendChange("POST", "v1/cancel-all", {}, key),
  });
}

/** @param {Api.EventStatus | undefined} status */
function countHomes(status) {
  return status && sumValues(status.regions, (region) => region.assigned_home_count);
}

/**
 * @param {Context} context
 * @param {string[]} [regions] all if absent
 */
function renderCutOffWarnings(context, regions) {
  return html.div(
    { class: "stack" },
    context.monitor.health.value?.regions
      .filter(({ region, state }) => state === "unreachable" && (regions?.includes(region) ?? true))
      .map(({ region }) =>
        renderCallout("critical", [
          `Region ${region} is cut off, and its homes are not counted. To release them now, cancel there too: `,
          renderRegionLinks(context, region),
        ]),
      ),
  );
}

/** @file Confirms and sends the cancel of one event or of all. Both dialogs open without waiting for a request. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatEventCount, formatTarget } from "../core/format.js";
import { renderFallbackLinks, renderRegionLinks, renderSignInAlert } from "../views/alerts.js";
import { renderCallout, renderFigures, renderResource, renderTable } from "../views/components.js";
import { renderEventState } from "../views/event-table.js";
import { RAMP_INPUT, renderCheckboxes, renderField, TEXT_INPUT } from "../views/forms.js";
import { openChangeDialog } from "./dialog.js";
import { renderEventTimes } from "./event-times.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { LiveEvent } from "../model/monitor.js" */

/**
 * @param {Context} context
 * @param {Resource<LiveEvent>} resource has a value
 */
export function openCancelDialog(context, resource) {
  const { event } = /** @type {LiveEvent} */ (resource.value).status;
  const regions = Object.keys(event.shares_mw);
  openChangeDialog(context, {
    title: `Cancel ${event.event_id}${context.isCenter ? "" : ` in ${context.session.site}`}?`,
    renderDetails: (isUnanswered) => [
      renderResource(resource, ({ status }) => [
        renderFigures([
          ["Target", formatTarget(status.event.target_mw)],
          ["Homes to release", formatEventCount(status, "assigned_home_count")],
          ["Devices", formatEventCount(status, "assigned_count")],
        ]),
        renderEventTimes(context, regions, status.event),
        renderReboundWarning([status.event]),
        status.event.state === "cancelled" &&
          renderCallout("neutral", "The event is already cancelled. Another cancel can only shorten its ramp."),
      ]),
      html.div(
        { class: "field-grid" },
        renderField(
          "Ramp (min)",
          { ...RAMP_INPUT, name: "ramp" },
          "Blank: as fast as the return limits permit, which may be at once. Over 7 is shortened to 7.",
        ),
        renderField("Reason", { ...TEXT_INPUT, name: "reason" }, "Optional; for the audit log."),
      ),
      renderSignInAlert(),
      renderOverride(),
      renderCutOffWarnings(context, regions),
      renderFallback(context, isUnanswered),
    ],
    confirmLabel: "Cancel event",
    subject: `Cancel of ${event.event_id}`,
    isStop: true,
    resource,
    createRequest: (values) => {
      const body = {
        ramp_s: values.getSeconds("ramp"),
        reason: values.getText("reason"),
        immediate: readOverride(values),
      };
      return { method: "POST", path: encodePath`v1/events/${event.event_id}/cancel`, body };
    },
  });
}

/** @param {Context} context */
export function openCancelAllDialog(context) {
  const { monitor } = context;
  const title = `Stop all events${context.isCenter ? "" : ` in ${context.session.site}`}?`;
  if ([...document.querySelectorAll("dialog")].some((dialog) => dialog.open && dialog.ariaLabel === title)) {
    return;
  }
  openChangeDialog(context, {
    title,
    renderDetails: (isUnanswered) => [
      html.p(
        "Every running and scheduled event is cancelled, and its devices return as fast as the return limits permit.",
      ),
      renderTable(
        "Events to cancel",
        monitor.unfinishedEvents.value ?? [],
        [
          ["Event", (event) => [event.event_id, html.small(event.name)], "wrap"],
          ["State", (event) => renderEventState(context, event)],
          ["Target", (event) => formatTarget(event.target_mw), "number"],
          [
            "Homes",
            (event) => formatEventCount(monitor.getEvent(event.event_id).value?.status, "assigned_home_count"),
            "number",
          ],
          ["Hard end", (event) => context.getEventTimeZone(event).formatDateTime(event.hard_end)],
        ],
        "No unfinished event is known.",
      ),
      renderReboundWarning(monitor.unfinishedEvents.value ?? []),
      renderHeldRequests(context),
      context.submissions.listOutstanding().some(({ request }) => request.path === "v1/events") &&
        renderCallout("critical", "A request for a new event has no answer yet. It may start after this stop."),
      monitor.isStale() && renderCallout("warning", "This list is stale. The cancel covers unlisted events too."),
      renderSignInAlert(),
      renderOverride(),
      renderCutOffWarnings(context),
      renderFallback(context, isUnanswered),
    ],
    confirmLabel: "Stop all events",
    subject: "Cancel of all events",
    isStop: true,
    createRequest: (values) => ({ method: "POST", path: "v1/cancel-all", body: { immediate: readOverride(values) } }),
  });
}

/** @param {Api.EventSummary[]} events */
function renderReboundWarning(events) {
  const limits = events
    .filter((event) => event.state !== "cancelled" && event.state !== "ended")
    .flatMap(({ event_id: eventId, load_shape: shape }) =>
      shape?.max_rebound_mw ? `${formatTarget(shape.max_rebound_mw)} of ${eventId}` : [],
    );
  return limits.length > 0
    ? renderCallout(
        "warning",
        `A cancel ignores the rebound limit (${limits.join(", ")}) and those of feeders. Only an event that ends keeps them.`,
      )
    : html.p({ class: "muted" }, "A cancel ignores the rebound limits of feeders.");
}

/** @param {Context} context */
function renderHeldRequests({ approvals, isCenter }) {
  if (!isCenter) {
    return html.p({ class: "muted" }, "Requests that await approval at the center stay open.");
  }
  const names = (approvals?.value?.items ?? [])
    .filter((approval) => !approval.override_reason)
    .map((approval) => `${approval.event_id} by ${approval.requested_by}`);
  return (
    names.length > 0 &&
    renderCallout("warning", `This also withdraws the requests that await approval: ${names.join("; ")}.`)
  );
}

/**
 * The links are always shown, because a node may have failed since its last answer.
 *
 * @param {Context} context
 * @param {boolean} isUnanswered
 */
function renderFallback(context, isUnanswered) {
  const nodeId = context.session.node_id;
  const remedy = context.isCenter ? "stop each region at its own console" : "use another node";
  const isFailing = isUnanswered || context.monitor.isStale();
  return renderCallout(isFailing ? "critical" : "neutral", [
    html.p(
      isFailing
        ? `No answer from ${nodeId} so far. To release devices now, ${remedy}:`
        : `If ${nodeId} does not answer, ${remedy}:`,
    ),
    html.div({ class: "actions" }, renderFallbackLinks(context)),
  ]);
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
          `Region ${region} is cut off, and its homes are unknown. To release them now, cancel there too: `,
          renderRegionLinks(context, region),
        ]),
      ),
  );
}

function renderOverride() {
  return renderCheckboxes("Override", "immediate", [["true", "Return all load at once, whatever the limit is"]], []);
}

/** @param {import("../views/forms.js").FormValues} values */
function readOverride(values) {
  return values.getCheckedValues("immediate").length > 0 ? true : undefined;
}

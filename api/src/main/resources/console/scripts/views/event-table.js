/** @file A table of events. */

import { html } from "../core/dom.js";
import { formatConstant, formatScope, formatTarget } from "../core/format.js";
import { renderBadge, renderLink, renderTable } from "./components.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {string} label
 * @param {Api.EventSummary[]} events
 */
export function renderEventTable(context, label, events) {
  return renderTable(
    label,
    events,
    [
      ["Event", (event) => renderLink(event.event_id, "event", { event: event.event_id })],
      context.isCenter && ["Name", (event) => event.name, "wrap"],
      ["State", (event) => renderEventState(event.state)],
      ["Target", (event) => formatTarget(event.target_mw), "number"],
      ["Scope", (event) => formatScope(event.scope), "wrap"],
      ["Start", (event) => context.getEventTimeZone(event).formatDateTime(event.start)],
      ["End", (event) => context.getEventTimeZone(event).formatDateTime(event.end)],
      ["Hard end", (event) => context.getEventTimeZone(event).formatDateTime(event.hard_end)],
    ],
    "No events.",
  );
}

/** @param {Api.EventSummary["state"]} state */
export function renderEventState(state) {
  return state === "ended" || state === "cancelled"
    ? html.span({ class: "muted" }, formatConstant(state))
    : renderBadge("neutral", formatConstant(state));
}

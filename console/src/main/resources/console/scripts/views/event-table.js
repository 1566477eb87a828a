/** @file A table of events. */

import { html } from "../core/dom.js";
import { formatScope, formatTarget } from "../core/format.js";
import { describeState } from "../model/verdict.js";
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
      ["Event", (event) => renderLink(event.event_id, "event", { event: event.event_id }), "wrap"],
      context.isCenter && ["Name", (event) => event.name, "wrap"],
      ["State", (event) => renderEventState(context, event)],
      ["Target", (event) => formatTarget(event.target_mw), "number"],
      ["Scope", (event) => formatScope(event), "wrap"],
      ["Start", (event) => context.getEventTimeZone(event).formatDateTime(event.start)],
      ["End", (event) => context.getEventTimeZone(event).formatDateTime(event.end)],
      ["Hard end", (event) => context.getEventTimeZone(event).formatDateTime(event.hard_end)],
    ],
    "No events.",
  );
}

/**
 * @param {Context} context
 * @param {Api.EventSummary} event
 * @param {string[]} [pendingRegions]
 * @param {number} [assignedCount]
 */
export function renderEventState(
  context,
  event,
  pendingRegions = context.monitor.listPendingRegions(event.event_id),
  assignedCount = context.monitor.findStatus(event.event_id)?.assigned_count ?? 0,
) {
  const { tone, headline } = describeState(event, pendingRegions.length > 0, context.getNowMillis(), assignedCount);
  const isFinished = tone === "neutral" && (event.state === "ended" || event.state === "cancelled");
  return [
    isFinished ? html.span({ class: "muted" }, headline) : renderBadge(tone, headline),
    pendingRegions.length > 0 && html.small(`Not yet in effect in ${pendingRegions.join(", ")}`),
  ];
}

/** @file The list of all events. */

import { html } from "../core/dom.js";
import { createAddress } from "../core/navigation.js";
import { renderPageHeader, renderPanel } from "../views/components.js";
import { renderEventTable } from "../views/event-table.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createEventsPage(context) {
  /** @type {PagedList<Api.EventSummary>} */
  const events = new PagedList(context, "v1/events?limit=50");
  return {
    title: "Events",
    resources: [events],
    renderPage: () => [
      renderPageHeader("Events", undefined, renderNewEventLink(context)),
      renderPanel(
        "Newest first",
        events.renderList((items) => renderEventTable(context, "Events", items)),
      ),
    ],
  };
}

/** @param {Context} context */
export function renderNewEventLink(context) {
  const label = context.hasPermission("dispatch_events") ? "New event" : "Preview an event";
  return (
    context.canOpenPage("new-event") && html.a({ class: "button primary", href: createAddress("new-event") }, label)
  );
}

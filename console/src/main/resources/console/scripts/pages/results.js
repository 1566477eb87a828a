/** @file The newest result of every event. */

import { html } from "../core/dom.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { EventCatalog } from "../model/event-catalog.js";
import { renderBadge, renderLink, renderPageHeader, renderPanel, renderTable } from "../views/components.js";
import { PagedList } from "../views/paged-list.js";
import { createVersionColumns } from "../views/result-columns.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createResultsPage(context) {
  const catalog = new EventCatalog(context.api);
  /** @param {string} eventId */
  const renderEvent = (eventId) => {
    const event = catalog.findEvent(eventId);
    return [
      renderLink(event?.name ?? eventId, "result", { event: eventId }),
      event &&
        html.small(
          [event.name && eventId, context.getEventTimeZone(event).formatDateTime(event.start)]
            .filter(Boolean)
            .join(" · "),
        ),
    ];
  };
  /** @type {PagedList<Api.ResultVersion>} */
  const versions = new PagedList(context, "v1/results?limit=25", SLOW_INTERVAL_MILLIS, (items) =>
    catalog.loadEvents(items.map(({ event }) => event.manifest.event_id)),
  );
  return {
    title: "Results",
    resources: [versions],
    renderPage: () => [
      renderPageHeader("Results", "Verified energy, from the devices' readings. Late readings give a new version."),
      renderPanel(
        "Newest version of each event",
        versions.renderList((items) =>
          renderTable(
            "Results",
            items.map((version) => version.event),
            [
              [
                "Event",
                ({ manifest, hash }) => [
                  renderEvent(manifest.event_id),
                  items.some(
                    ({ event, regions }) =>
                      event.hash === hash && regions.some((regional) => regional.manifest.lost_period),
                  ) && renderBadge("critical", "Lacks a period"),
                ],
                "wrap",
              ],
              ["Version", ({ manifest }) => String(manifest.version), "number"],
              ...createVersionColumns(context),
            ],
            "No event has a result yet.",
          ),
        ),
      ),
    ],
  };
}

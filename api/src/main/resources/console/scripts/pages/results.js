/** @file The newest result of every event. */

import { renderLink, renderPageHeader, renderPanel, renderTable } from "../views/components.js";
import { PagedList } from "../views/paged-list.js";
import { createVersionColumns } from "../views/result-columns.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createResultsPage(context) {
  /** @type {PagedList<Api.ResultVersion>} */
  const versions = new PagedList(context, "v1/results?limit=25");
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
              ["Event", ({ manifest }) => renderLink(manifest.event_id, "result", { event: manifest.event_id })],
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

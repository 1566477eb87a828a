/** @file The exemptions and opt-outs in force. */

import { html } from "../core/dom.js";
import { formatConstant, formatCoverage } from "../core/format.js";
import { openExemptionDialog, openRemovalDialog } from "../dialogs/exemption.js";
import { renderButton, renderPageHeader, renderPanel, renderTable } from "../views/components.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createExemptionsPage(context) {
  /** @type {PagedList<Api.Exemption>} */
  const exemptions = new PagedList(context, "v1/exemptions?limit=50");
  return {
    title: "Exemptions",
    resources: [exemptions],
    renderPage: () => [
      renderPageHeader(
        "Exemptions",
        "No event curtails these devices. Opt-outs made at a device are on its own page.",
        context.hasRole("dispatcher") && renderButton("Add exemption…", () => openExemptionDialog(context), "primary"),
      ),
      renderPanel(
        "In force",
        exemptions.renderList((items) => renderExemptionTable(context, items, true)),
      ),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.Exemption[]} exemptions
 * @param {boolean} hasSubjects false for those in a device's status, which name neither devices nor an origin
 */
export function renderExemptionTable(context, exemptions, hasSubjects) {
  const { timeZone } = context;
  return renderTable("Exemptions", exemptions, [
    ["ID", (item) => html.code(item.exemption_id)],
    ["Kind", (item) => formatConstant(item.kind) + (item.event_id ? ` of ${item.event_id}` : "")],
    hasSubjects && ["Covers", formatCoverage, "wrap"],
    ["Reason", (item) => item.reason, "wrap"],
    ["Until", (item) => (item.until ? timeZone.formatDateTime(item.until) : "No end")],
    hasSubjects && [
      "Added",
      (item) => [
        item.created_at && timeZone.formatDateTime(item.created_at),
        html.small([item.principal, item.site].filter(Boolean).join(" at ")),
      ],
    ],
    hasSubjects &&
      context.hasRole("administrator") && [
        "Action",
        (item) => renderButton("Remove…", () => openRemovalDialog(context, item), "small"),
      ],
  ]);
}

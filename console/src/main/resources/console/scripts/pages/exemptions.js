/** @file The exemptions and opt-outs, in force or pending. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant } from "../core/format.js";
import { openExemptionDialog, openRemovalDialog } from "../dialogs/exemption.js";
import {
  renderBadge,
  renderButton,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderTable,
} from "../views/components.js";
import { renderSearchForm } from "../views/forms.js";
import { renderSubjectLinks } from "../views/links.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createExemptionsPage(context, parameters) {
  const search = parameters.get("search") ?? "";
  /** @type {PagedList<Api.Exemption>} */
  const exemptions = new PagedList(context, encodePath`v1/exemptions?limit=50&search=${search}`);
  return {
    title: "Exemptions",
    resources: [exemptions],
    renderPage: () => [
      renderPageHeader(
        "Exemptions",
        "No event curtails a device whose exemption is in force. Opt-outs made at a device are on its own page.",
        context.hasPermission("add_exemptions") &&
          renderButton("Add exemption…", () => openExemptionDialog(context), "primary"),
      ),
      renderPanel(
        context.isCenter ? "All regions" : `Region ${context.session.site}`,
        exemptions.renderList((items) => renderExemptionTable(context, items, true, search)),
        renderSearchForm("Home, device or text", { name: "search", value: search }, "Search", "exemptions"),
      ),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.Exemption[]} exemptions
 * @param {boolean} hasSubjects false for those in a device's status, which name neither devices nor an origin
 * @param {string} [search]
 */
export function renderExemptionTable(context, exemptions, hasSubjects, search) {
  const { timeZone } = context;
  return renderTable("Exemptions", exemptions, [
    ["ID", ({ exemption_id: id }) => renderLink(html.code(id), "audit", { search: id })],
    [
      "State",
      ({ pending_regions: regions }) =>
        regions ? renderBadge("warning", `Pending in ${regions.join(", ")}`) : renderBadge("good", "In force"),
    ],
    ["Kind", (item) => formatConstant(item.kind) + (item.event_id ? ` of ${item.event_id}` : "")],
    hasSubjects && ["Covers", (item) => renderSubjectLinks(item, search), "wrap"],
    context.hasPermission("read_exemption_reasons") && ["Reason", (item) => item.reason, "wrap"],
    ["Until", (item) => (item.until ? timeZone.formatDateTime(item.until) : "No end")],
    hasSubjects && [
      "Added",
      (item) => [
        item.created_at && timeZone.formatDateTime(item.created_at),
        html.small([item.principal, item.site].filter(Boolean).join(" at ")),
      ],
    ],
    hasSubjects &&
      context.hasPermission("administer") && [
        "Action",
        (item) => renderButton("Remove…", () => openRemovalDialog(context, item), "small"),
      ],
  ]);
}

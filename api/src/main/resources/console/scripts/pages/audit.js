/** @file The center's audit log or, in a region, the actions taken there. */

import { html } from "../core/dom.js";
import { formatConstant, formatNumber } from "../core/format.js";
import { renderBadge, renderHash, renderPageHeader, renderPanel, renderTable } from "../views/components.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

const MAX_INLINE_DETAIL_LENGTH = 240;

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createAuditPage(context) {
  /** @type {PagedList<Api.AuditEntry | Api.LocalAuditEntry>} */
  const entries = new PagedList(
    context,
    `v1/${context.isCenter ? "audit" : "local-actions"}?newest_first=true&limit=50`,
  );
  const subtitle = context.isCenter
    ? ["Each entry's hash covers the previous one. ", html.code("gridshed audit verify"), " checks the chain."]
    : `The actions taken at ${context.session.site}'s own console and API.`;
  return {
    title: "Audit log",
    resources: [entries],
    renderPage: () => [
      renderPageHeader("Audit log", subtitle),
      renderPanel(
        "Newest first",
        entries.renderList((items) =>
          renderTable("Audit log", items, [
            ["No.", (entry) => formatNumber(entry.sequence), "number"],
            ["Time", (entry) => context.timeZone.formatDateTime(entry.time)],
            ["Site", (entry) => ("site" in entry ? entry.site : context.session.site)],
            ["Principal", (entry) => entry.principal],
            ["Action", (entry) => formatConstant(entry.action)],
            ["Detail", renderDetail, "wrap"],
            ["Hash", (entry) => renderHash(entry.hash)],
          ]),
        ),
      ),
    ],
  };
}

/** @param {Api.AuditEntry | Api.LocalAuditEntry} entry */
function renderDetail(entry) {
  if ("subject_ids" in entry) {
    return [entry.subject_ids.join(", "), html.small(entry.reason)];
  }
  const { refusal, detail, hash } = entry;
  return [
    refusal && html.p(renderBadge("warning", "Refused"), refusal),
    detail.length > MAX_INLINE_DETAIL_LENGTH
      ? html.details({ "data-key": hash }, html.summary(html.code(`${detail.slice(0, 60)}…`)), html.code(detail))
      : html.code(detail),
  ];
}

/** @file The center's audit log or, in a region, the actions taken there. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatNumber } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { getAuditPath } from "../model/submission.js";
import {
  renderBadge,
  renderHash,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderTable,
} from "../views/components.js";
import { renderExportButton } from "../views/export-button.js";
import { renderSearchForm } from "../views/forms.js";
import { renderSubjectLinks } from "../views/links.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

const MAX_INLINE_DETAIL_LENGTH = 240;

/** The names that a region's actions have in the center's log. */
const CENTER_ACTIONS = new Map([
  ["cancel", "cancel_event"],
  ["add_restriction", "add_exemption"],
  ["remove_restrictions", "remove_exemption"],
]);

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createAuditPage(context, parameters) {
  const search = (context.isCenter && parameters.get("search")) || "";
  /** @type {PagedList<Api.AuditEntry | Api.LocalAuditEntry>} */
  const entries = new PagedList(
    context,
    `${getAuditPath(context)}&limit=50${search && encodePath`&search=${search}`}`,
    search ? Infinity : undefined,
  );
  const subtitle = context.isCenter
    ? ["Each entry's hash covers the previous one. ", html.code("gridshed audit verify"), " checks the chain."]
    : [
        `The actions taken at ${context.session.site}'s own console and API. To search or export them, open `,
        html.a(
          { href: `${context.session.center_urls[0]}/${createAddress("audit", { search: context.session.site })}` },
          "the center's audit log",
        ),
        ".",
      ];
  return {
    title: "Audit log",
    resources: [entries],
    renderPage: () => [
      renderPageHeader(
        "Audit log",
        subtitle,
        context.isCenter &&
          renderExportButton(context, "Download CSV", "audit.csv", () =>
            context.api.readFile(encodePath`v1/audit-exports?search=${search}`),
          ),
      ),
      renderPanel(
        "Newest first",
        entries.renderList((items) =>
          renderTable("Audit log", items, [
            ["No.", (entry) => formatNumber(entry.sequence), "number"],
            ["Time", (entry) => context.timeZone.formatDateTime(entry.time)],
            ["Site", (entry) => ("site" in entry ? entry.site : context.session.site)],
            ["Principal", (entry) => entry.principal],
            ["Action", renderAction],
            ["Subject", (entry) => renderSubject(context, entry, search), "wrap"],
            ["Detail", renderDetail, "wrap"],
            context.hasPermission("read_exemption_reasons") && ["Hash", (entry) => renderHash(entry.hash)],
          ]),
        ),
        context.isCenter &&
          renderSearchForm("Home, event, principal or text", { name: "search", value: search }, "Search", "audit"),
      ),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.AuditEntry | Api.LocalAuditEntry} entry
 * @param {string} search
 */
function renderSubject(context, { subject }, search) {
  return [
    subject.event_ids.map((event, index) =>
      html.p("Event ", renderLink(subject.event_names[index] || event, "event", { event })),
    ),
    renderSubjectLinks(subject, search),
    subject.exemption_ids.map((id) =>
      html.small(renderLink(id, context.isCenter ? "audit" : "exemptions", { search: id })),
    ),
  ];
}

/** @param {Api.AuditEntry | Api.LocalAuditEntry} entry */
function renderDetail(entry) {
  if ("subject_ids" in entry) {
    // An action on the logs has its arguments in place of a subject.
    return [entry.subject_ids.filter((text) => /^[[{"]/.test(text)).map((text) => html.code(text)), entry.reason];
  }
  const { refusal, detail, hash } = entry;
  return [
    refusal && html.p(renderBadge("warning", "Refused"), refusal),
    detail.length > MAX_INLINE_DETAIL_LENGTH
      ? html.details({ "data-key": hash }, html.summary(html.code(`${detail.slice(0, 60)}…`)), html.code(detail))
      : html.code(detail),
  ];
}

/**
 * An exemption and an opt-out share one action, and differ in its arguments.
 *
 * @param {Api.AuditEntry | Api.LocalAuditEntry} entry
 */
function renderAction(entry) {
  const isOptOut =
    entry.action === "add_exemption" && "detail" in entry && entry.detail.startsWith('{"kind":"opt_out"');
  return [formatConstant(CENTER_ACTIONS.get(entry.action) ?? entry.action), isOptOut && html.small("Kind: opt-out")];
}

/** @file The exemptions and opt-outs, in force or pending. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant } from "../core/format.js";
import { openExemptionDialog, openRemovalDialog } from "../dialogs/exemption.js";
import { openImportDialog } from "../dialogs/import-list.js";
import {
  renderBadge,
  renderButton,
  renderCallout,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderTable,
} from "../views/components.js";
import { renderSearchForm } from "../views/forms.js";
import { renderUnprotectedLines } from "../views/import-warning.js";
import { renderSubjectLinks } from "../views/links.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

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
        [
          context.isCenter &&
            context.hasPermission("import_exemptions") &&
            renderButton("Import list…", () => openImportDialog(context)),
          context.hasPermission("add_exemptions") &&
            renderButton("Add exemption…", () => openExemptionDialog(context), "primary"),
        ],
      ),
      html.div(
        [...context.importWarnings].map((warning) =>
          renderUnprotectedLines(warning.fileName, warning.report, () => {
            context.importWarnings.delete(warning);
            context.renderConsole();
          }),
        ),
      ),
      renderPanel(
        context.isCenter ? "All regions" : `Region ${context.session.site}`,
        exemptions.renderList((items) => renderExemptionTable(context, items, true, { search })),
        renderSearchForm("Home, device or text", { name: "search", value: search }, "Search", "exemptions"),
      ),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.Exemption[]} exemptions
 * @param {boolean} hasSubjects false for those in a device's status, which name neither devices nor an origin
 * @param {{ search?: string, devices?: Api.DeviceDetails[] }} [subject] what the list was selected by
 */
export function renderExemptionTable(context, exemptions, hasSubjects, { search, devices = [] } = {}) {
  const timeZone = devices[0] ? context.getTimeZone(devices[0].region) : context.timeZone;
  const optedOutIds = devices.filter(({ live }) => live?.is_opted_out_locally).map((device) => device.device_id);
  const unlistedIds = devices
    .flatMap(({ live }) => live?.exemptions ?? [])
    .map((item) => item.exemption_id)
    .filter((id) => !exemptions.some((item) => item.exemption_id === id));
  const unsettledRegions = (context.isCenter && hasSubjects ? (context.monitor.health.value?.regions ?? []) : [])
    .filter((region) => region.state !== "ready" || region.pending_change_count > 0)
    .map(({ region }) => region);
  const notes = [
    optedOutIds.length > 0 && `Opted out at the device: ${optedOutIds.join(", ")}.`,
    unlistedIds.length > 0 &&
      `In force in the region, whose removal is pending or which the center has yet to merge: ${[...new Set(unlistedIds)].join(", ")}.`,
    unsettledRegions.length > 0 &&
      `This is the center's list. Other exemptions may be in force in ${unsettledRegions.join(", ")}, such as one whose removal is pending.`,
  ].filter(Boolean);
  return [
    html.div(notes.map((note) => renderCallout("warning", note))),
    (exemptions.length > 0 || notes.length === 0) &&
      renderExemptions(context, exemptions, hasSubjects, timeZone, search),
  ];
}

/**
 * @param {Context} context
 * @param {Api.Exemption} exemption
 * @param {boolean} hasOutcome false in a device's status, which does not report whether equipment is released
 */
function renderExemptionState(
  { monitor },
  { pending_regions: regions, event_id: eventId, covers_no_device: coversNoDevice },
  hasOutcome,
) {
  if (coversNoDevice) {
    return renderBadge("warning", "Nobody enrolled");
  }
  if (eventId && monitor.unfinishedEvents.value?.every((event) => event.event_id !== eventId)) {
    return renderBadge("neutral", "Event not running");
  }
  if (!hasOutcome) {
    return renderBadge("neutral", "Stored in the region");
  }
  return regions ? renderBadge("warning", `Pending in ${regions.join(", ")}`) : renderBadge("good", "In force");
}

/**
 * @param {Context} context
 * @param {Api.Exemption[]} exemptions
 * @param {boolean} hasSubjects
 * @param {TimeZone} timeZone
 * @param {string} [search]
 */
function renderExemptions(context, exemptions, hasSubjects, timeZone, search) {
  return renderTable("Exemptions", exemptions, [
    ["ID", ({ exemption_id: id }) => renderLink(html.code(id), "audit", { search: id })],
    ["State", (item) => renderExemptionState(context, item, hasSubjects)],
    ["Kind", (item) => formatConstant(item.kind) + (item.event_id ? ` of ${item.event_id}` : "")],
    hasSubjects && ["Covers", (item) => renderSubjectLinks(item, search), "wrap"],
    context.hasPermission("read_exemption_reasons") && ["Reason", (item) => item.reason, "wrap"],
    [
      "Until",
      (item) => (item.until ? timeZone.formatDateTime(item.until) : item.event_id ? "The event's end" : "No end"),
    ],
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

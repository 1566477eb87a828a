/** @file The banners for stale data, approvals, and regions that are cut off or behind. They cannot be dismissed. */

import { localizeMessage } from "../core/api-messages.js";
import { findRenewalFailure } from "../core/credentials.js";
import { html } from "../core/dom.js";
import { formatConstant, formatCount, formatDuration, formatNames, formatTarget } from "../core/format.js";
import { hasRequestEnded, isOwnRequest, openApproveDialog, openRejectDialog } from "../dialogs/approval.js";
import { formatRegions } from "../model/cells.js";
import { renderButton } from "./components.js";

/** @import { Context, Tone } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */

const MAX_EXPANDED_APPROVAL_COUNT = 2;

/** @param {Context} context */
export function renderAlerts(context) {
  const regions = context.monitor.health.value?.regions ?? [];
  return html.div({ class: "alerts" }, [
    context.monitor.isStale() && renderStaleAlert(context),
    renderSignInAlert(),
    regions.map((region) => renderRegionAlert(context, region)),
    renderApprovalAlerts(context),
  ]);
}

/**
 * Several alerts collapse to one line, so that they never cover the page.
 *
 * @param {Context} context
 */
function renderApprovalAlerts(context) {
  const approvals = context.approvals?.value?.items ?? [];
  const alerts = approvals
    .toSorted((first, second) => Number(Boolean(first.override_reason)) - Number(Boolean(second.override_reason)))
    .map((approval) => renderApprovalAlert(context, approval));
  if (approvals.length <= MAX_EXPANDED_APPROVAL_COUNT) {
    return html.div(alerts);
  }
  const overrideCount = approvals.filter((approval) => approval.override_reason).length;
  const counts = [
    approvals.length > overrideCount && `${formatCount(approvals.length - overrideCount, "request")} for approval`,
    overrideCount > 0 && formatCount(overrideCount, "emergency override"),
  ];
  return html.details(
    html.summary(
      { class: `alert ${overrideCount > 0 ? "critical" : "warning"}` },
      html.strong({ role: "alert" }, counts.filter(Boolean).join(" · ")),
    ),
    html.div({ class: "alert-list", tabindex: 0 }, alerts),
  );
}

/** Renders a warning if the sign-in cannot be renewed. */
export function renderSignInAlert() {
  const failure = findRenewalFailure();
  return (
    failure &&
    renderAlert(
      "critical",
      "Your sign-in cannot be renewed.",
      `${failure.reason} Have a local token ready.`,
      `Ends in ${formatDuration(failure.remainingMillis)}`,
    )
  );
}

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
function renderApprovalAlert(context, approval) {
  const subject = `${approval.creation ? "New event" : "Amend of"} ${approval.event_id}`;
  const total = formatTarget(approval.total_mw);
  if (approval.overridden_at) {
    const time = context.timeZone.formatTime(approval.overridden_at, context.getNowMillis());
    return renderAlert(
      "critical",
      `${subject}: emergency override of ${approval.approval_id}`,
      `At ${time}, by request of ${approval.requested_by}, when all events totalled ${total}. Reason: ${approval.override_reason}`,
    );
  }
  const hasEnded = hasRequestEnded(context, approval);
  const detail = `Requested by ${approval.requested_by}. ${hasEnded ? "Its end has passed, so it can only be rejected." : `All events together: ${total}.`}`;
  const approveLabel = isOwnRequest(context, approval) ? "Emergency override" : "Approve";
  const buttons = context.hasPermission("dispatch_events") && [
    !hasEnded && renderButton(approveLabel, () => openApproveDialog(context, approval), "small"),
    renderButton("Reject", () => openRejectDialog(context, approval), "small"),
  ];
  return renderAlert("warning", `${subject} awaits approval ${approval.approval_id}`, detail, undefined, buttons);
}

/**
 * Names each change that may take effect although it has no answer, unless the notice does.
 *
 * @param {Context} context
 */
export function renderOutstandingRequests(context) {
  const { submissions, notice } = context;
  return html.div(
    { class: "outstanding-requests" },
    submissions
      .listOutstanding()
      .filter((submission) => submission.updater !== notice?.updater)
      .filter((submission) => ![...context.openDialogs].some((dialog) => dialog.getSubmission?.() === submission))
      .map((submission) => {
        const dismissSubmission = () => {
          submissions.dismissSubmission(submission);
          context.renderConsole();
        };
        return renderAlert(
          "critical",
          `${submission.subject}: no answer so far.`,
          "The request cannot be withdrawn and may still take effect, also after a stop.",
          `Sent ${formatDuration(context.getNowMillis() - submission.sentMillis)} ago`,
          !submission.isSending() && renderButton("Stop checking", dismissSubmission, "small"),
        );
      }),
  );
}

/**
 * Renders a link to the console of each of a site's nodes, since any one may be down.
 *
 * @param {string} site
 * @param {string[]} urls
 */
export function renderSiteLinks(site, urls) {
  return html.span(
    { class: "site-links" },
    urls.map((href, index) =>
      html.a({ href, target: "_blank", rel: "noopener" }, index === 0 ? `Console of ${site}` : `node ${index + 1}`),
    ),
  );
}

/**
 * @param {Context} context
 * @param {string} region
 */
export function renderRegionLinks(context, region) {
  const { urls = [], cells } = context.session.regions.find((site) => site.region === region) ?? {};
  if (!cells) {
    return renderSiteLinks(region, urls);
  }
  // A cell that the center reaches may be cut off from its sibling too.
  const cutOffCells = cells.filter(({ cell }) =>
    context.monitor.health.value?.regions.some((health) =>
      health.cells?.some((known) => known.cell === cell && known.state === "unreachable"),
    ),
  );
  const linkedCells = cutOffCells.length > 0 ? cutOffCells : cells;
  return renderSiteLinks(
    region,
    linkedCells.flatMap((cell) => cell.urls.slice(0, linkedCells.length > 1 ? 2 : undefined)),
  );
}

/**
 * Renders links to the consoles that can replace this node's.
 *
 * @param {Context} context
 */
export function renderFallbackLinks({ session, isCenter }) {
  return [
    session.regions
      .filter(
        ({ region, cells = [] }) =>
          isCenter || region === session.site || cells.some(({ cell }) => cell === session.site),
      )
      .map(({ region, urls }) => renderSiteLinks(region, urls)),
    renderSiteLinks("center", session.center_urls),
  ];
}

/** @param {Context} context */
function renderStaleAlert(context) {
  const { monitor, session } = context;
  const resource = monitor.health.isStale() ? monitor.health : monitor.unfinishedEvents;
  return renderAlert(
    "critical",
    `No current data from ${session.node_id}`,
    `${localizeMessage(resource.error?.message ?? "The node has not answered.", context.timeZone)} What you see may be out of date.`,
    resource.value && `Last update ${formatDuration(resource.getAgeMillis())} ago`,
    renderFallbackLinks(context),
  );
}

/**
 * @param {Context} context
 * @param {Api.ClusterHealthRegion} region
 */
function renderRegionAlert(context, region) {
  const pendingWork = [
    formatNames("event", region.pending_event_ids),
    region.pending_change_count > 0 && formatCount(region.pending_change_count, "registry change"),
  ].filter(Boolean);
  const pendingText = pendingWork.length > 0 ? `Not yet in effect there: ${pendingWork.join("; ")}.` : "";
  if (region.state === "ready") {
    return (
      context.monitor.isBehind(region) && renderAlert("warning", `Changes are pending in ${region.region}`, pendingText)
    );
  }
  const isCutOff = region.state === "unreachable";
  const cutOffCells = region.cells?.filter(({ state }) => state === "unreachable").map(({ cell }) => cell ?? "");
  const contactAge = region.last_contact && formatDuration(context.getNowMillis() - Date.parse(region.last_contact));
  return renderAlert(
    isCutOff || /^needs_rebuild$|_rolled_back$/.test(region.state) ? "critical" : "warning",
    isCutOff
      ? `Region ${formatRegions([region.region], cutOffCells)} is cut off`
      : `Region ${region.region}: ${formatConstant(region.state)}`,
    `${isCutOff ? "A cancel from here does not reach it." : (region.detail ?? "")} ${pendingText}`,
    isCutOff && (contactAge ? `Last contact ${contactAge} ago` : "No contact so far"),
    context.isCenter && renderRegionLinks(context, region.region),
  );
}

/**
 * The age is outside the live region, so that a screen reader announces the alert once and not every second.
 *
 * @param {Tone} tone
 * @param {string} headline
 * @param {string} detail
 * @param {Child} [age]
 * @param {Child} [links]
 */
function renderAlert(tone, headline, detail, age, links) {
  return html.div(
    { class: `alert ${tone}`, "data-key": headline },
    html.p({ role: "alert" }, html.strong(headline), " ", detail),
    html.span(age),
    links,
  );
}

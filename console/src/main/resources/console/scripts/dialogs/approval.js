/** @file The dialogs that approve or reject a request which needs a second person. */

import { encodePath } from "../core/api.js";
import { formatConstant, formatScope, formatTarget } from "../core/format.js";
import { renderCallout, renderProperties } from "../views/components.js";
import { renderField, TEXT_INPUT } from "../views/forms.js";
import { openChangeDialog } from "./dialog.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function isOwnRequest({ session }, approval) {
  return approval.requested_by.toLowerCase() === session.principal.name.toLowerCase();
}

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function openApproveDialog(context, approval) {
  const isOverride = isOwnRequest(context, approval);
  openChangeDialog(context, {
    title: isOverride ? "Dispatch without a second approver?" : `Approve the request for ${approval.event_id}?`,
    renderDetails: () => [
      renderRequest(context, approval),
      isOverride && [
        renderCallout("warning", "An emergency override is audited and raises an alert."),
        renderField("Reason", { ...TEXT_INPUT, name: "reason", required: true }),
      ],
    ],
    confirmLabel: isOverride ? "Override and dispatch" : "Approve and dispatch",
    subject: `Approval for ${approval.event_id}`,
    createRequest: (values) => ({
      method: "POST",
      path: encodePath`v1/approvals/${approval.approval_id}/approve`,
      body: isOverride ? { override_reason: values.getText("reason") } : {},
    }),
  });
}

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function openRejectDialog(context, approval) {
  openChangeDialog(context, {
    title: `Reject the request for ${approval.event_id}?`,
    renderDetails: () => renderRequest(context, approval),
    confirmLabel: "Reject request",
    subject: `Rejection for ${approval.event_id}`,
    createRequest: () => ({ method: "POST", path: encodePath`v1/approvals/${approval.approval_id}/reject` }),
  });
}

/**
 * Shows every field of the request, so that nothing is approved unseen.
 *
 * @param {Context} context
 * @param {Api.Approval} approval
 */
function renderRequest(context, { creation, amendment, requested_by: requestedBy, total_mw: totalMw }) {
  const { scope = creation && {}, steps, ...fields } = creation ?? amendment ?? {};
  const { timeZone } = context;
  return renderProperties([
    [creation ? "New event by" : "Amend by", requestedBy],
    ["All events together", formatTarget(totalMw)],
    ["Scope", scope && formatScope({ scope, left_out_regions: [] })],
    [
      "Steps",
      steps
        ?.map((step) => `${timeZone.formatDateTime(step.start ?? "")}: ${formatTarget(step.target_mw ?? 0)}`)
        .join("; "),
    ],
    ...Object.entries(fields).map(
      ([name, value]) =>
        /** @type {[string, string]} */ ([
          formatConstant(name).replace(/ mw\b/, " MW").replace(/ s$/, " (s)"),
          ["start", "end"].includes(name) ? timeZone.formatDateTime(String(value)) : String(value),
        ]),
    ),
  ]);
}

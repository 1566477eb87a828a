/** @file The dialogs that approve or reject a request which needs a second person. */

import { encodePath } from "../core/api.js";
import { formatConstant, formatTarget } from "../core/format.js";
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
  // Only a refusal replaces what is shown, so that the total cannot change just before the click.
  let shown = approval;
  openChangeDialog(context, {
    title: isOverride ? "Dispatch without a second approver?" : `Approve the request for ${approval.event_id}?`,
    renderDetails: () => [
      renderRequest(context, shown),
      isOverride && [
        renderCallout("warning", "An emergency override is audited and raises an alert."),
        renderField("Reason", { ...TEXT_INPUT, name: "reason", required: true }),
      ],
    ],
    confirmLabel: isOverride ? "Override and dispatch" : "Approve and dispatch",
    subject: `Approval for ${approval.event_id}`,
    onRefused: async () => {
      /** @type {Api.ApprovalPage} */
      const page = await context.api.readJson("v1/approvals?limit=1000").catch(() => ({ items: [] }));
      shown = page.items.find((item) => item.approval_id === approval.approval_id) ?? shown;
    },
    createRequest: (values) => ({
      method: "POST",
      path: encodePath`v1/approvals/${approval.approval_id}/approve`,
      body: { override_reason: values.getText("reason"), total_mw: shown.total_mw },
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
function renderRequest(context, approval) {
  const { creation, amendment, proposed_event: proposed, present_event: present } = approval;
  const { scope = creation && {}, steps, confirm, ...fields } = creation ?? amendment ?? {};
  const { timeZone } = context;
  return renderProperties([
    [creation ? "New event by" : "Amend by", approval.requested_by],
    ["All events together", formatTarget(approval.total_mw)],
    ["Present target", present && formatTarget(present.target_mw)],
    ["Present scope", present && formatWholeScope(present.scope)],
    ["Present end", present && timeZone.formatDateTime(present.end)],
    ["Scope", scope && formatWholeScope(scope)],
    ["Hard end", proposed && timeZone.formatDateTime(proposed.hard_end)],
    ["Request expires", timeZone.formatDateTime(approval.expires_at)],
    [
      "Warnings",
      confirm ? "The requester has confirmed any warning, such as of a target above the capacity." : undefined,
    ],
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
          ["start", "end"].includes(name)
            ? timeZone.formatDateTime(String(value))
            : typeof value === "object"
              ? JSON.stringify(value)
              : String(value),
        ]),
    ),
  ]);
}

/**
 * Names every filter and each of its values.
 *
 * @param {Api.Scope} scope
 */
function formatWholeScope(scope) {
  const filters = Object.entries(scope)
    .filter(([, values]) => values?.length > 0)
    .map(([name, values]) => `${formatConstant(name)} ${values.join(", ")}`);
  return filters.join(" · ") || "Whole fleet";
}

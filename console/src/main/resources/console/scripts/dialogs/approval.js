/** @file The dialogs that approve or reject a request which needs a second person. */

import { encodePath } from "../core/api.js";
import { localizeMessage } from "../core/api-messages.js";
import { html } from "../core/dom.js";
import { formatTarget } from "../core/format.js";
import { renderCallout, renderResource } from "../views/components.js";
import { renderField, TEXT_INPUT } from "../views/forms.js";
import { openChangeDialog } from "./dialog.js";
import {
  createAmendPreview,
  createEventPreview,
  renderAmendSummary,
  renderPreviewSummary,
  renderRegionWarnings,
  renderRequestFields,
} from "./event-review.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function isOwnRequest({ session }, approval) {
  return approval.requested_by.toLowerCase() === session.principal.name.toLowerCase();
}

/**
 * Returns whether the requested event's end has passed. A duration without a start counts from the approval.
 *
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function hasRequestEnded(context, { creation, proposed_event: proposed }) {
  const isEndFixed = !creation || Boolean(creation.end ?? creation.start ?? creation.steps);
  return isEndFixed && proposed !== undefined && Date.parse(proposed.end) <= context.getNowMillis();
}

/**
 * @param {Context} context
 * @param {Api.Approval} approval
 */
export function openApproveDialog(context, approval) {
  const review = createReview(context, approval);
  const isOverride = isOwnRequest(context, approval);
  // Only a refusal replaces what is shown, so that the total cannot change just before the click.
  let shown = approval;
  let needsReason = isOverride;
  openChangeDialog(context, {
    title: isOverride ? "Dispatch without a second approver?" : `Approve the request for ${approval.event_id}?`,
    renderDetails: () => [
      review.renderReview(shown),
      needsReason && [
        renderCallout("warning", "An emergency override is audited and raises an alert."),
        renderField("Reason", { ...TEXT_INPUT, name: "reason", required: true }),
      ],
    ],
    confirmLabel: isOverride ? "Override and dispatch" : "Approve and dispatch",
    subject: `Approval for ${approval.event_id}`,
    resource: review.resource,
    onRefused: async (error) => {
      // Only the center knows whether the author signed in as the approver did.
      needsReason ||= error?.message.includes("override reason") === true;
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
  const review = createReview(context, approval);
  openChangeDialog(context, {
    title: `Reject the request for ${approval.event_id}?`,
    renderDetails: () => review.renderReview(approval),
    resource: review.resource,
    confirmLabel: "Reject request",
    subject: `Rejection for ${approval.event_id}`,
    createRequest: () => ({ method: "POST", path: encodePath`v1/approvals/${approval.approval_id}/reject` }),
  });
}

/**
 * Previews the request anew, as its approval quotes it anew.
 *
 * @param {Context} context
 * @param {Api.Approval} approval
 */
function createReview(context, { event_id: eventId, creation, amendment = {} }) {
  const eventPreview = creation && createEventPreview(context, creation);
  const amendPreview = createAmendPreview(context, eventId, amendment);
  const preview = eventPreview ?? amendPreview;
  const request = creation ?? amendment;
  const liveEvent = creation ? undefined : context.monitor.getEvent(eventId);
  /** @param {Api.EventSummary | undefined} present */
  const renderPreview = (present) => {
    if (eventPreview?.value && !preview.error) {
      const { value } = eventPreview;
      const warnings = value.warnings.map((text) => localizeMessage(text, context.getEventTimeZone(value.event)));
      return [
        renderPreviewSummary(context, value),
        warnings.length > 0 && renderCallout("warning", warnings.join(" ")),
      ];
    }
    return amendPreview.value && present && !preview.error
      ? renderAmendSummary(context, amendPreview.value, present, liveEvent?.value?.status)
      : renderRequestFields(request, context.timeZone, preview.error);
  };
  /** @param {Api.Approval} approval */
  const renderReview = (approval) => [
    html.p(
      `${creation ? "New event" : "Amendment"}${creation?.name ? ` "${creation.name}"` : ""} by ${approval.requested_by}. `,
      html.strong(`All events together: ${formatTarget(approval.total_mw)}.`),
      ` The request expires at ${context.timeZone.formatDateTime(approval.expires_at)}.`,
      request.confirm && " Its author has confirmed any warning.",
    ),
    renderPreview(approval.present_event),
    liveEvent &&
      renderResource(liveEvent, ({ status }) => renderRegionWarnings(context, status, amendPreview.value?.event)),
  ];
  return { resource: { refreshValue: () => [preview.refreshValue(), liveEvent?.refreshValue()] }, renderReview };
}

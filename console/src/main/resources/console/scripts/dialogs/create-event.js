/** @file Confirms and creates a previewed event. */

import { html } from "../core/dom.js";
import { formatNames, formatTarget } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { formatRegions } from "../model/cells.js";
import { isDispatching } from "../model/round-history.js";
import { renderCallout, renderResource } from "../views/components.js";
import { openChangeDialog } from "./dialog.js";
import { listRegions, renderApprovalWarning, renderPreviewSummary } from "./event-review.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

/**
 * @param {Context} context
 * @param {Api.EventRequest} request
 * @param {Resource<Api.EventPreview>} preview has a value
 */
export function openCreateDialog(context, request, preview) {
  const intent = JSON.stringify(request);
  discardObsoleteSubmission(context, intent);
  let shownPreview = /** @type {Api.EventPreview} */ (preview.value);
  /** @type {string | undefined} absent after a refusal, which has already reported the change */
  let reviewedRegions = formatRegions(listRegions(shownPreview), shownPreview.unreachable_cells);
  openChangeDialog(context, {
    title: `Shed ${formatTarget(shownPreview.target_mw)}?`,
    renderDetails: () =>
      renderResource(preview, (value) => {
        const submission = context.submissions.findSubmission(intent);
        shownPreview = updatePreviewTimes(value, { ...request, ...submission?.request.body }, context.getNowMillis());
        return [
          request.name && html.p(request.name),
          renderPreviewSummary(context, shownPreview),
          value.has_feeder_window &&
            renderCallout(
              "warning",
              "Feeder limits set the restore window at the dispatch, so the hard end may differ.",
            ),
          renderApprovalWarning(value.approval_total_mw),
          submission
            ? renderCallout("neutral", "This request has been sent. A retry creates no second event.")
            : renderDuplicateWarning(context, value.event),
        ];
      }),
    confirmLabel: `Dispatch ${formatTarget(shownPreview.target_mw)}`,
    subject: "New event",
    timeZone: context.getEventTimeZone(shownPreview.event),
    intent,
    isPersistent: true,
    resource: preview,
    checkPrecondition: async () => {
      const previousRegions = reviewedRegions;
      reviewedRegions = formatRegions(listRegions(shownPreview), shownPreview.unreachable_cells);
      if (previousRegions !== undefined && previousRegions !== reviewedRegions) {
        throw new Error("The regions have changed since your review. Check them above, and confirm again.");
      }
    },
    onRefused: async () => {
      reviewedRegions = undefined;
      // The dialog shows a failure as the resource's error.
      await preview.fetchCurrentValue().catch(() => undefined);
    },
    getWarnings: () => preview.value?.warnings ?? [],
    createRequest: () => {
      // An absolute end and window, so that the event gets exactly the hard end that was shown. With a given window,
      // all devices would return as slowly as those of a limited feeder.
      const { end, hard_end: hardEnd } = shownPreview;
      const windowSeconds = (Date.parse(hardEnd) - Date.parse(end)) / 1000;
      const body = {
        ...request,
        duration_s: undefined,
        end,
        restore_window_s: shownPreview.has_feeder_window ? undefined : windowSeconds,
        expected_regions: listRegions(shownPreview).filter(
          (region) => !shownPreview.unreachable_regions.includes(region),
        ),
      };
      return { method: "POST", path: "v1/events", body };
    },
    onCommitted: ({ event }) => event && location.assign(createAddress("event", { event: event.event_id })),
  });
}

/**
 * Returns `preview` with the times that the event gets if it is created at `nowMillis`.
 *
 * @param {Api.EventPreview} preview
 * @param {Api.EventRequest} request
 * @param {number} nowMillis
 * @returns {Api.EventPreview}
 */
export function updatePreviewTimes(preview, request, nowMillis) {
  const start = request.start ?? request.steps?.[0]?.start;
  const startMillis = start ? Date.parse(start) : nowMillis;
  const endMillis = request.end ? Date.parse(request.end) : startMillis + (request.duration_s ?? 0) * 1000;
  const windowSeconds = Math.floor((Date.parse(preview.hard_end) - Date.parse(preview.end)) / 1000);
  return {
    ...preview,
    start: new Date(Math.max(startMillis, nowMillis)).toISOString(),
    end: new Date(endMillis).toISOString(),
    hard_end: new Date(endMillis + windowSeconds * 1000).toISOString(),
  };
}

/**
 * Once the event of an unanswered request has stopped, the same values mean a new event.
 *
 * @param {Context} context
 * @param {string} intent
 */
function discardObsoleteSubmission({ submissions, monitor: { unfinishedEvents } }, intent) {
  const submission = submissions.findSubmission(intent);
  const eventId = submission?.response?.event?.event_id;
  const isListNewer = submission && unfinishedEvents.getAgeMillis() < performance.now() - submission.responseMillis;
  const isRunning = unfinishedEvents.value?.some((event) => event.event_id === eventId && isDispatching(event.state));
  if (isListNewer && !isRunning) {
    submissions.releaseIntent(intent);
  }
}

/**
 * Covers a request that was sent from another tab.
 *
 * @param {Context} context
 * @param {Api.EventSummary} proposed
 */
function renderDuplicateWarning({ monitor }, proposed) {
  // The first step of an event that starts at once has the time of its request.
  /** @param {Api.EventSummary} event */
  const serializeTerms = ({ scope, steps, target_mw: targetMw }) =>
    JSON.stringify([scope, steps?.map((step, index) => [index > 0 && step.start, step.target_mw]) ?? targetMw]);
  const eventIds = (monitor.unfinishedEvents.value ?? [])
    .filter((event) => isDispatching(event.state) && serializeTerms(event) === serializeTerms(proposed))
    .filter((event) => (proposed.state === "scheduled" ? event.start === proposed.start : event.state !== "scheduled"))
    .map((event) => event.event_id);
  const text = `${formatNames("event", eventIds)}: the same target and scope are already dispatched. This event adds to it.`;
  return eventIds.length > 0 && renderCallout("critical", text);
}

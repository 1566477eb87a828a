/** @file Confirms and creates a previewed event. */

import { html } from "../core/dom.js";
import {
  formatCount,
  formatDuration,
  formatEstimate,
  formatNames,
  formatQuantity,
  formatScope,
  formatTarget,
} from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { isDispatching } from "../model/round-history.js";
import { renderCallout, renderFigures, renderResource } from "../views/components.js";
import { renderSteps } from "../views/event-steps.js";
import { openChangeDialog } from "./dialog.js";
import { renderEventTimes } from "./event-times.js";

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
  let reviewedRegions = listRegions(shownPreview).join();
  openChangeDialog(context, {
    title: `Shed ${formatTarget(shownPreview.target_mw)}?`,
    renderDetails: () =>
      renderResource(preview, (value) => {
        const submission = context.submissions.findSubmission(intent);
        shownPreview = updatePreviewTimes(value, { ...request, ...submission?.request.body }, context.getNowMillis());
        const scope = formatScope({ scope: request.scope ?? {}, left_out_regions: value.unreachable_regions });
        return [
          html.p([request.name, scope].filter(Boolean).join(" · ")),
          renderPreviewSummary(context, shownPreview, request),
          submission
            ? renderCallout("neutral", "This request has been sent. A retry creates no second event.")
            : renderDuplicateWarning(context, request),
        ];
      }),
    confirmLabel: `Dispatch ${formatTarget(shownPreview.target_mw)}`,
    subject: "New event",
    intent,
    isPersistent: true,
    resource: preview,
    checkPrecondition: async () => {
      const previousRegions = reviewedRegions;
      reviewedRegions = listRegions(shownPreview).join();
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
      // An absolute end and window, so that the event gets exactly the hard end that was shown.
      const { end, hard_end: hardEnd } = shownPreview;
      const windowSeconds = (Date.parse(hardEnd) - Date.parse(end)) / 1000;
      const body = {
        ...request,
        duration_s: undefined,
        end,
        restore_window_s: windowSeconds,
        expected_regions: listRegions(shownPreview),
      };
      return { method: "POST", path: "v1/events", body };
    },
    onCommitted: ({ event }) => event && location.assign(createAddress("event", { event: event.event_id })),
  });
}

/**
 * Returns whether a cut-off region prevents the event.
 *
 * @param {Api.EventPreview} preview
 * @param {Pick<Api.EventRequest, "scope">} request
 */
export function isRefused({ regions, unreachable_regions: unreachableRegions }, { scope }) {
  return (
    unreachableRegions.length > 0 &&
    (regions.length === 0 || Boolean(scope?.regions ?? scope?.feeders ?? scope?.substations))
  );
}

/** @param {Api.EventPreview} preview */
function listRegions(preview) {
  return preview.regions.map(({ region }) => region).sort();
}

/**
 * @param {Context} context
 * @param {Api.EventPreview} preview
 * @param {Api.EventRequest} request
 */
export function renderPreviewSummary(context, preview, { scope, steps }) {
  const regions = listRegions(preview);
  const isQuoted = regions.length > 0;

  const unreachableRegions = preview.unreachable_regions.join(", ");
  return [
    renderFigures([
      ["Target", formatTarget(preview.target_mw)],
      ["Capacity", `${formatQuantity(isQuoted ? preview.capacity_mw : undefined)} MW`, "for the whole event"],
      [
        "Homes",
        formatEstimate(isQuoted ? preview.home_count : undefined, 3),
        isQuoted && formatCount(preview.device_count, "device"),
      ],
      ["Duration", formatDuration(Date.parse(preview.end) - Date.parse(preview.start))],
      ["Priority", String(preview.priority)],
    ]),
    renderEventTimes(context, isQuoted ? regions : preview.unreachable_regions, preview),
    steps && renderSteps(steps, context.getTimeZone(regions[0] ?? "")),
    preview.capacity_caveat && renderCallout("warning", preview.capacity_caveat),
    isQuoted &&
      preview.shortfall_mw > 0 &&
      renderCallout("warning", `Capacity is ${formatQuantity(preview.shortfall_mw)} MW short of the target.`),
    unreachableRegions &&
      renderCallout(
        "critical",
        `Cut off, ${isRefused(preview, { scope }) ? "so the event cannot be created" : "and left out of the event"}: ${unreachableRegions}.`,
      ),
  ];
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
 * @param {Api.EventRequest} request
 */
function renderDuplicateWarning({ monitor }, request) {
  const eventIds = (monitor.unfinishedEvents.value ?? [])
    .filter((event) => isDispatching(event.state) && event.target_mw === (request.steps?.[0] ?? request).target_mw)
    .filter((event) => JSON.stringify(event.scope) === JSON.stringify(request.scope))
    .filter((event) =>
      request.start ? Date.parse(event.start) === Date.parse(request.start) : event.state === "active",
    )
    .map((event) => event.event_id);
  const text = `${formatNames("event", eventIds)}: the same target and scope are already dispatched. This event adds to it.`;
  return eventIds.length > 0 && renderCallout("critical", text);
}

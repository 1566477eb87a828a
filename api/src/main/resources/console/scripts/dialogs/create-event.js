/** @file Confirms and creates a previewed event. */

import { html } from "../core/dom.js";
import {
  formatCount,
  formatDuration,
  formatEstimate,
  formatQuantity,
  formatScope,
  formatTarget,
} from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { renderCallout, renderFigures } from "../views/components.js";
import { openChangeDialog } from "./dialog.js";
import { renderEventTimes } from "./event-times.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {Api.EventRequest} request
 * @param {Api.EventPreview} preview
 */
export function openCreateDialog(context, request, preview) {
  // An absolute end and window, so that the hard end is the confirmed one however long the operator takes.
  const body = {
    ...request,
    duration_s: undefined,
    end: preview.end,
    restore_window_s: Math.floor((Date.parse(preview.hard_end) - Date.parse(preview.end)) / 1000),
  };
  const hardEnd = new Date(Date.parse(body.end) + body.restore_window_s * 1000).toISOString();
  openChangeDialog(context, {
    title: `Shed ${formatTarget(preview.target_mw)}?`,
    renderDetails: () => [
      html.p([request.name, formatScope(request.scope ?? {})].filter(Boolean).join(" · ")),
      renderPreviewSummary(context, { ...preview, hard_end: hardEnd }),
    ],
    confirmLabel: `Dispatch ${formatTarget(preview.target_mw)}`,
    subject: "New event",
    warnings: preview.warnings,
    sendRequest: (key, confirm) => context.api.sendChange("POST", "v1/events", { ...body, confirm }, key),
    onCommitted: ({ event }) => event && location.assign(createAddress("event", { event: event.event_id })),
  });
}

/**
 * @param {Context} context
 * @param {Api.EventPreview} preview
 */
export function renderPreviewSummary(context, preview) {
  const regions = preview.regions.map(({ region }) => region);
  const unreachableRegions = preview.unreachable_regions.join(", ");
  return [
    renderFigures([
      ["Target", formatTarget(preview.target_mw)],
      ["Capacity", `${formatQuantity(preview.capacity_mw)} MW`, "for the whole event"],
      ["Homes", formatEstimate(preview.home_count, 3), formatCount(preview.device_count, "device")],
      ["Duration", formatDuration(Date.parse(preview.end) - Date.parse(preview.start))],
    ]),
    renderEventTimes(context, regions.length > 0 ? regions : preview.unreachable_regions, preview),
    preview.capacity_caveat && renderCallout("warning", preview.capacity_caveat),
    preview.shortfall_mw > 0 &&
      renderCallout("warning", `Capacity is ${formatQuantity(preview.shortfall_mw)} MW short of the target.`),
    unreachableRegions && renderCallout("critical", `Cut off, and left out of the event: ${unreachableRegions}.`),
  ];
}

/** @file Collects, confirms and sends an amendment. It holds only the fields that the operator changed. */

import { ApiError, encodePath } from "../core/api.js";
import { checkStart, getRampInStartMillis } from "../model/event-schedule.js";
import { findTargetStep, parseSteps } from "../model/event-steps.js";
import { listClosedRegions } from "../model/verdict.js";
import { renderResource } from "../views/components.js";
import { renderStepsField } from "../views/event-steps.js";
import { MAX_DURATION_MINUTES, renderField, TARGET_INPUT, TIME_INPUT, WINDOW_INPUT } from "../views/forms.js";
import { openFormDialog } from "./dialog.js";
import {
  createAmendPreview,
  renderAmendSummary,
  renderApprovalWarning,
  renderRegionWarnings,
  renderRequestFields,
} from "./event-review.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */
/** @import { TimeZone } from "../core/time-zone.js" */
/** @import { LiveEvent } from "../model/monitor.js" */
/** @import { FormValues } from "../views/forms.js" */
/** @import { Change } from "./dialog.js" */

/**
 * @param {Context} context
 * @param {Resource<LiveEvent>} resource has a value
 */
export function openAmendDialog(context, resource) {
  const getStatus = () => /** @type {LiveEvent} */ (resource.value).status;
  const { event } = getStatus();
  const timeZone = context.getEventTimeZone(event);
  const timeInput = { ...TIME_INPUT, step: 1, required: true };
  const limitInput = { type: "number", min: 100, max: 2000, required: true };
  const canAmendStart = getRampInStartMillis(event) > context.getNowMillis();
  openFormDialog(context, {
    title: `Amend ${event.event_id}`,
    submitLabel: "Review",
    timeZone,
    renderFields: () => {
      // A control follows its `value` attribute until the operator edits it.
      const present = getFieldValues(context, getStatus());
      const targetStep = findTargetStep(getStatus().event, context.getNowMillis());
      return [
        renderField(
          "Target (MW)",
          { ...TARGET_INPUT, min: Math.min(TARGET_INPUT.min, present.target), name: "target", value: present.target },
          targetStep && `Of the step from ${timeZone.formatDateTime(targetStep.start)}. The other steps stay.`,
        ),
        renderStepsField("New steps", "They replace the target from the first one on."),
        canAmendStart &&
          renderField(
            `Start (${timeZone.id})`,
            { ...timeInput, name: "start", value: present.start },
            event.steps ? "The steps move with it, and the end does not." : "The end does not move with it.",
          ),
        renderField(`End (${timeZone.id})`, { ...timeInput, name: "end", value: present.end }),
        renderField("Restore window (min)", { ...WINDOW_INPUT, name: "window", required: true, value: present.window }),
        renderField(
          "Limit on commanded load (%)",
          { ...limitInput, name: "limit", value: present.limit },
          "Of the target.",
        ),
      ];
    },
    onSubmit: async (values) => {
      const request = createRequest(values, getFieldValues(context, getStatus()), timeZone);
      const { status } = await resource.fetchCurrentValue();
      const stepsText = values.getText("steps");
      if (stepsText) {
        if (request.target_mw !== undefined || request.start !== undefined) {
          throw new Error(
            "New steps cannot come with another Target or Start. Enter that as the first of the New steps.",
          );
        }
        const referenceMillis = Math.max(context.getNowMillis(), Date.parse(status.event.start));
        request.steps = parseSteps(stepsText, timeZone, new Date(referenceMillis).toISOString());
        // The API would otherwise take a last step of 0 for the end.
        request.end ??= status.event.end;
      }
      checkStart(request.start, context.getNowMillis());
      checkTimes(request.start ?? status.event.start, request.end ?? status.event.end, context.getNowMillis());
      return createChange(context, resource, status, request);
    },
  });
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 */
function getFieldValues(context, { event, command_limit_percent: limit }) {
  const timeZone = context.getEventTimeZone(event);
  return {
    target: findTargetStep(event, context.getNowMillis())?.target_mw ?? event.target_mw,
    start: timeZone.formatLocal(event.start),
    end: timeZone.formatLocal(event.end),
    window: Number((event.restore_window_s / 60).toFixed(2)),
    limit,
  };
}

/**
 * @param {FormValues} values
 * @param {ReturnType<typeof getFieldValues>} present
 * @param {TimeZone} timeZone
 * @returns {Api.AmendRequest}
 */
function createRequest(values, present, timeZone) {
  /** @param {"target" | "limit"} name */
  const getChangedNumber = (name) => (values.getNumber(name) === present[name] ? undefined : values.getNumber(name));
  /** @param {"start" | "end"} name */
  const getChangedTime = (name) => {
    const text = values.getText(name) ?? present[name];
    // The control leaves out zero seconds, so the texts are not comparable.
    return Date.parse(`${text}Z`) === Date.parse(`${present[name]}Z`) ? undefined : timeZone.parseLocal(text);
  };
  const request = {
    target_mw: getChangedNumber("target"),
    start: getChangedTime("start"),
    end: getChangedTime("end"),
    restore_window_s: values.getNumber("window") === present.window ? undefined : values.getSeconds("window"),
    command_limit_percent: getChangedNumber("limit"),
  };
  if (!values.getText("steps") && Object.values(request).every((value) => value === undefined)) {
    throw new Error("The event already has these values.");
  }
  return request;
}

/**
 * The dialog converts the times of an error message to the form's zone.
 *
 * @param {string} start
 * @param {string} end
 * @param {number} nowMillis
 */
function checkTimes(start, end, nowMillis) {
  const durationMinutes = (Date.parse(end) - Date.parse(start)) / 60_000;
  if (durationMinutes <= 0 || durationMinutes > MAX_DURATION_MINUTES) {
    throw new RangeError(`The end (${end}) must be after the start (${start}), by at most 7 days.`);
  }
  if (Date.parse(end) <= nowMillis) {
    throw new RangeError(`The end (${end}) has passed. To stop the event now, cancel it.`);
  }
}

/**
 * @param {Context} context
 * @param {Resource<LiveEvent>} resource
 * @param {Api.EventStatus} status
 * @param {Api.AmendRequest} request
 * @returns {Promise<Change>}
 */
async function createChange(context, resource, status, request) {
  const { event } = status;
  const preview = createAmendPreview(context, event.event_id, request);
  await preview.refreshValue();
  if (preview.error instanceof ApiError && preview.error.hasType("invalid-request")) {
    throw preview.error;
  }
  /** @param {Api.EventStatus} eventStatus */
  const serializeValues = (eventStatus) =>
    JSON.stringify([
      getFieldValues(context, eventStatus),
      eventStatus.event.steps,
      findTargetStep(eventStatus.event, context.getNowMillis()),
      listClosedRegions(eventStatus),
    ]);
  let reviewedValues = serializeValues(status);
  return {
    title: `Amend ${event.event_id}?`,
    renderDetails: () => renderResource(resource, (live) => renderAmendment(context, live.status, request, preview)),
    confirmLabel: "Amend event",
    subject: `Amendment of ${event.event_id}`,
    resource: { refreshValue: () => [resource.refreshValue(), preview.refreshValue()] },
    checkPrecondition: async () => {
      const previousValues = reviewedValues;
      reviewedValues = serializeValues((await resource.fetchCurrentValue()).status);
      if (reviewedValues !== previousValues) {
        // The dialog shows a failure as the resource's error.
        await preview.fetchCurrentValue().catch(() => undefined);
        throw new Error("The event has changed since your review. Check the present values above, and confirm again.");
      }
    },
    createRequest: () => ({ method: "PATCH", path: encodePath`v1/events/${event.event_id}`, body: request }),
  };
}

/**
 * @param {Context} context
 * @param {Api.EventStatus} status
 * @param {Api.AmendRequest} request
 * @param {Resource<Api.AmendPreview>} preview
 */
function renderAmendment(context, status, request, preview) {
  const { value, error } = preview;
  return [
    value && !error
      ? [renderAmendSummary(context, value, status.event, status), renderApprovalWarning(value.approval_total_mw)]
      : renderRequestFields(request, context.getEventTimeZone(status.event), error),
    renderRegionWarnings(context, status, value?.event),
  ];
}

/** @file The form for a new event, beside its preview. */

import { localizeMessage } from "../core/api-messages.js";
import { html, scrollBelowHeader } from "../core/dom.js";
import { formatConstant, formatDuration, formatEstimate, formatNumber, formatQuantity } from "../core/format.js";
import { openCreateDialog, updatePreviewTimes } from "../dialogs/create-event.js";
import { createEventPreview, isRefused, renderApprovalWarning, renderPreviewSummary } from "../dialogs/event-review.js";
import { EventCatalog } from "../model/event-catalog.js";
import { checkStart } from "../model/event-schedule.js";
import { parseSteps } from "../model/event-steps.js";
import {
  renderButton,
  renderCallout,
  renderNote,
  renderPageHeader,
  renderPanel,
  renderTable,
} from "../views/components.js";
import { renderStepsField } from "../views/event-steps.js";
import {
  FormValues,
  MAX_DURATION_MINUTES,
  RAMP_INPUT,
  renderCheckboxes,
  renderField,
  renderForm,
  TARGET_INPUT,
  TEXT_INPUT,
  TIME_INPUT,
  WINDOW_INPUT,
} from "../views/forms.js";
import { renderLoadReturn } from "../views/load-return.js";
import { renderPlanChart } from "../views/plan-chart.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

/** @type {Api.DeviceDetails["device_type"][]} */
const DEVICE_TYPES = ["thermostat", "water_heater", "battery", "ev_charger"];

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createNewEventPage(context) {
  /** @type {{ request?: Api.EventRequest, preview?: Resource<Api.EventPreview>, error?: Error }} */
  let state = {};
  // The entry of the browser's history keeps the input through Back, Forward and a reload.
  let draft = history.state?.draft ? new FormValues(history.state.draft) : undefined;

  /** An edit discards the preview, so that the event that is created is always the one that the form shows. */
  const discardPreview = () => {
    state = {};
    context.renderConsole();
  };

  /** @param {Event} event */
  const saveDraft = ({ target }) => {
    const { form } = /** @type {HTMLInputElement} */ (target);
    draft = form ? new FormValues(form) : draft;
    history.replaceState({ draft: draft?.serializeValues() }, "");
    discardPreview();
  };

  /** @param {FormValues} values */
  const loadPreview = async (values) => {
    discardPreview();
    // An answer that arrives after a later edit goes to an object that is no longer shown.
    const attempt = state;
    const showPanel = () => {
      context.renderConsole();
      if (attempt === state && context.page === page) {
        scrollBelowHeader(document.querySelector(".preview"));
      }
    };
    try {
      attempt.request = createRequest(context, values);
      showPanel();
      checkStart(attempt.request.start, context.getNowMillis());
      await checkEventId(context, attempt.request.event_id);
      attempt.preview = createEventPreview(context, attempt.request);
      await attempt.preview.fetchCurrentValue();
    } catch (error) {
      attempt.error = /** @type {Error} */ (error);
    }
    showPanel();
  };

  const renderPreviewPanel = () => {
    const { request, preview, error } = state;
    if (request && preview?.value) {
      return renderPanel(
        ["Preview", html.small({ "aria-live": "off" }, `quoted ${formatDuration(preview.getAgeMillis())} ago`)],
        html.div(
          { "aria-live": "off" },
          renderPreview(context, updatePreviewTimes(preview.value, request, context.getNowMillis())),
        ),
        context.hasPermission("dispatch_events") &&
          !isRefused(preview.value) &&
          renderButton("Create event…", () => openCreateDialog(context, request, preview), "primary"),
      );
    }
    const note = request ? "Asking the regions…" : "Enter a target and choose Preview. A preview commands no device.";
    return renderPanel(
      "Preview",
      error
        ? renderCallout("critical", localizeMessage(error.message, getFormTimeZone(context, draft)))
        : renderNote(note),
    );
  };

  /** @type {Page} */
  const page = {
    title: "New event",
    renderPage: () => [
      renderPageHeader("New event"),
      html.div(
        { class: "form-and-preview" },
        html.div(
          { oninput: saveDraft },
          renderPanel("Request", renderForm("field-grid panel-body", loadPreview, renderFields(context, draft))),
        ),
        html.div({ class: "preview", "aria-live": "polite" }, renderPreviewPanel()),
      ),
    ],
  };
  return page;
}

/**
 * @param {Context} context
 * @param {string | undefined} eventId
 */
async function checkEventId(context, eventId) {
  const catalog = new EventCatalog(context.api);
  await catalog.loadEvents(eventId ? [eventId] : []);
  if (eventId && catalog.findEvent(eventId)) {
    throw new Error(`The event ID ${eventId} is already in use.`);
  }
}

/**
 * Returns the zone of the first selected region.
 *
 * @param {Context} context
 * @param {FormValues | undefined} values
 */
function getFormTimeZone(context, values) {
  const [region] = values?.getCheckedValues("regions") ?? [];
  return region ? context.getTimeZone(region) : context.timeZone;
}

/**
 * @param {Context} context
 * @param {FormValues | undefined} values the present input
 */
function renderFields(context, values) {
  /**
   * @param {string} label
   * @param {Parameters<typeof renderField>[1] & { name: string }} attributes
   * @param {string} [hint]
   */
  const renderInput = (label, attributes, hint) =>
    renderField(label, values ? { ...attributes, value: values.getText(attributes.name) } : attributes, hint);
  return [
    renderInput("Target (MW)", { ...TARGET_INPUT, name: "target" }),
    renderInput("Duration (min)", {
      type: "number",
      step: "any",
      name: "duration",
      min: 0.1,
      max: MAX_DURATION_MINUTES,
      value: 60,
      required: true,
    }),
    renderInput(`Start (${getFormTimeZone(context, values).id})`, { ...TIME_INPUT, name: "start" }, "Blank: now."),
    renderStepsField("Later steps", "They must begin before the end.", values?.getText("steps")),
    renderInput("Name", { ...TEXT_INPUT, name: "name" }),
    renderCheckboxes(
      "Regions",
      "regions",
      context.session.regions.map(({ region }) => [region, region]),
      values?.getCheckedValues("regions"),
    ),
    renderCheckboxes(
      "Device types",
      "types",
      DEVICE_TYPES.map((type) => [type, formatConstant(type)]),
      values?.getCheckedValues("types"),
    ),
    renderInput("Substations", { name: "substations" }, "Separated by commas. Blank: all."),
    renderInput("Feeders", { name: "feeders" }, "Separated by commas. Blank: all."),
    renderInput("Programs", { name: "programs" }, "Separated by commas. Blank: all."),
    renderInput("Restore window (min)", { ...WINDOW_INPUT, name: "window" }, "Blank: the default."),
    renderInput("Ramp-in (min)", { ...RAMP_INPUT, name: "ramp" }, "Before a scheduled start."),
    renderInput("Rebound limit (MW)", { ...TARGET_INPUT, required: false, name: "maxRebound" }, "Blank: none."),
    renderInput(
      "Return limit (MW a minute)",
      { ...TARGET_INPUT, required: false, name: "maxRamp" },
      "Blank: only the fleet's.",
    ),
    renderInput(
      "Setpoint offset (°C)",
      { type: "number", step: 0.1, min: 0.1, max: 5, name: "offset" },
      "Blank: the default.",
    ),
    renderInput("Cycling (% off)", { type: "number", min: 1, max: 100, name: "cycling" }, "In place of an offset."),
    renderInput("Pre-cooling (min)", { ...RAMP_INPUT, name: "precool" }, "Or pre-heating, if scheduled."),
    renderInput(
      "Priority",
      { type: "number", name: "priority", min: 0, max: 100 },
      "0 to 100. Blank: 50. From 90 it is an emergency, which may shrink the control group.",
    ),
    renderInput("Event ID", { name: "event" }, "Blank: generated."),
    html.button({ class: "primary" }, "Preview"),
  ];
}

/**
 * @param {Context} context
 * @param {FormValues} values
 * @returns {Api.EventRequest}
 */
function createRequest(context, values) {
  const regions = values.getCheckedValues("regions");
  const types = DEVICE_TYPES.filter((type) => values.getCheckedValues("types").includes(type));
  if (regions.length === 0 || types.length === 0) {
    throw new Error("Choose at least one region and one device type.");
  }
  const timeZone = getFormTimeZone(context, values);
  const startText = values.getText("start");
  const start = startText && timeZone.parseLocal(startText);
  const firstStep = {
    start: start ?? new Date(context.getNowMillis()).toISOString(),
    target_mw: values.getNumber("target") ?? 0,
  };
  const laterSteps = parseSteps(values.getText("steps") ?? "", timeZone, firstStep.start);
  checkCombinations(values, firstStep.start, laterSteps);
  return {
    event_id: values.getText("event"),
    name: values.getText("name"),
    scope: {
      regions: regions.length < context.session.regions.length ? regions : undefined,
      substations: values.getList("substations"),
      feeders: values.getList("feeders"),
      programs: values.getList("programs"),
      device_types: types.length < DEVICE_TYPES.length ? types : undefined,
    },
    ...(laterSteps.length > 0 ? { steps: [firstStep, ...laterSteps] } : { target_mw: firstStep.target_mw, start }),
    duration_s: values.getSeconds("duration"),
    restore_window_s: values.getSeconds("window"),
    ramp_in_s: values.getSeconds("ramp"),
    priority: values.getNumber("priority"),
    max_rebound_mw: values.getNumber("maxRebound"),
    max_ramp_mw_per_minute: values.getNumber("maxRamp"),
    setpoint_offset_celsius: values.getNumber("offset"),
    precool_s: values.getSeconds("precool"),
    cycling_off_percent: values.getNumber("cycling"),
  };
}

/**
 * Checks what no control can check alone.
 *
 * @param {FormValues} values
 * @param {string} start
 * @param {Api.TargetStep[]} laterSteps
 */
function checkCombinations(values, start, laterSteps) {
  for (const [name, label] of Object.entries({ ramp: "A Ramp-in", precool: "Pre-cooling" })) {
    if (values.getNumber(name) && !values.getText("start")) {
      throw new Error(`${label} comes before the start, so enter a Start.`);
    }
  }
  if (values.getText("offset") && values.getText("cycling")) {
    throw new Error("Enter a Setpoint offset or Cycling, and not both.");
  }
  const end = new Date(Date.parse(start) + (values.getSeconds("duration") ?? 0) * 1000).toISOString();
  for (const step of laterSteps) {
    if (step.start <= start) {
      throw new Error(`The step at ${step.start} must be after the start (${start}). For another day, add the date.`);
    }
    if (step.start >= end) {
      throw new Error(
        `The step at ${step.start} must be before the end (${end}). Remove it, or enter a longer Duration.`,
      );
    }
  }
}

/**
 * @param {Context} context
 * @param {Api.EventPreview} preview
 */
function renderPreview(context, preview) {
  const scale = preview.capacity_mw;
  const shape = preview.event.load_shape;
  const timeZone = context.getEventTimeZone(preview.event);
  return [
    renderPreviewSummary(context, preview),
    preview.regions.length > 0 &&
      preview.warnings.map((warning) => renderCallout("warning", localizeMessage(warning, timeZone))),
    renderApprovalWarning(preview.approval_total_mw),
    preview.plan && renderPlanChart(preview.plan, timeZone, shape?.max_rebound_mw),
    renderLoadReturn(preview.load_return, shape),
    preview.regions.length > 0 &&
      renderTable("Shares", preview.regions, [
        ["Region", (quote) => html.strong(quote.region)],
        ["Share (MW)", (quote) => formatQuantity(quote.share_mw, scale), "number"],
        ["Capacity at start (MW)", (quote) => formatQuantity(quote.capacity_mw, scale), "number"],
        ["Candidates", (quote) => formatNumber(quote.candidate_count), "number"],
        ["Devices", (quote) => formatNumber(quote.device_count), "number"],
        ["Homes", (quote) => formatEstimate(quote.home_count, 3), "number"],
      ]),
  ];
}

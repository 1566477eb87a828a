/** @file The form for a new event, beside its preview. */

import { html } from "../core/dom.js";
import { formatConstant, formatEstimate, formatNumber, formatQuantity } from "../core/format.js";
import { openCreateDialog, renderPreviewSummary } from "../dialogs/create-event.js";
import {
  renderButton,
  renderCallout,
  renderNote,
  renderPageHeader,
  renderPanel,
  renderTable,
} from "../views/components.js";
import { renderCheckboxes, renderField, renderForm } from "../views/forms.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { FormValues } from "../views/forms.js" */

/** @type {Api.DeviceDetails["device_type"][]} */
const DEVICE_TYPES = ["thermostat", "water_heater", "battery", "ev_charger"];

/**
 * @param {Context} context
 * @returns {Page}
 */
export function createNewEventPage(context) {
  /** @type {{ request?: Api.EventRequest, preview?: Api.EventPreview, error?: Error }} */
  let state = {};

  /** An edit discards the preview, so that the event that is created is always the one that the form shows. */
  const discardPreview = () => {
    state = {};
    context.renderConsole();
  };

  /** @param {FormValues} values */
  const loadPreview = async (values) => {
    discardPreview();
    // An answer that arrives after a later edit goes to an object that is no longer shown.
    const attempt = state;
    try {
      attempt.request = createRequest(context, values);
      context.renderConsole();
      attempt.preview = await context.api.readJson("v1/event-previews", attempt.request);
    } catch (error) {
      attempt.error = /** @type {Error} */ (error);
    }
    context.renderConsole();
  };

  const renderPreviewPanel = () => {
    const { request, preview, error } = state;
    if (request && preview) {
      return renderPanel(
        "Preview",
        renderPreview(context, preview),
        context.hasRole("dispatcher") &&
          renderButton("Create event…", () => openCreateDialog(context, request, preview), "primary"),
      );
    }
    const note = request ? "Asking the regions…" : "Enter a target and choose Preview. A preview commands no device.";
    return renderPanel("Preview", error ? renderCallout("critical", error.message) : renderNote(note));
  };

  return {
    title: "New event",
    renderPage: () => [
      renderPageHeader("New event"),
      html.div(
        { class: "form-and-preview" },
        html.div(
          { oninput: discardPreview },
          renderPanel("Request", renderForm("field-grid panel-body", loadPreview, renderFields(context))),
        ),
        html.div({ "aria-live": "polite" }, renderPreviewPanel()),
      ),
    ],
  };
}

/** @param {Context} context */
function renderFields(context) {
  const decimal = { type: "number", step: "any" };
  return [
    renderField("Target (MW)", { ...decimal, name: "target", min: 0.001, required: true }),
    renderField("Duration (min)", { ...decimal, name: "duration", min: 0.1, value: 60, required: true }),
    renderField(`Start (${context.timeZone.id})`, { type: "datetime-local", name: "start" }, "Blank: now."),
    renderField("Name", { name: "name" }),
    renderCheckboxes(
      "Regions",
      "regions",
      context.session.regions.map(({ region }) => [region, region]),
    ),
    renderCheckboxes(
      "Device types",
      "types",
      DEVICE_TYPES.map((type) => [type, formatConstant(type)]),
    ),
    renderField("Substations", { name: "substations" }, "Separated by commas. Blank: all."),
    renderField("Feeders", { name: "feeders" }, "Separated by commas. Blank: all."),
    renderField("Restore window (min)", { ...decimal, name: "window", min: 0, max: 120 }, "Blank: the default."),
    renderField("Ramp-in (min)", { ...decimal, name: "ramp", min: 0, max: 120 }, "Before a scheduled start."),
    renderField("Priority", { type: "number", name: "priority", min: 0, max: 100 }, "0 to 100. Blank: 50."),
    renderField("Event ID", { name: "event" }, "Blank: generated."),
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
  const start = values.getText("start");
  return {
    event_id: values.getText("event"),
    name: values.getText("name"),
    scope: {
      regions: regions.length < context.session.regions.length ? regions : undefined,
      substations: values.getList("substations"),
      feeders: values.getList("feeders"),
      device_types: types.length < DEVICE_TYPES.length ? types : undefined,
    },
    target_mw: values.getNumber("target") ?? 0,
    start: start && context.timeZone.parseLocal(start),
    duration_s: values.getSeconds("duration"),
    restore_window_s: values.getSeconds("window"),
    ramp_in_s: values.getSeconds("ramp"),
    priority: values.getNumber("priority"),
  };
}

/**
 * @param {Context} context
 * @param {Api.EventPreview} preview
 */
function renderPreview(context, preview) {
  const scale = preview.capacity_mw;
  return [
    renderPreviewSummary(context, preview),
    preview.warnings.map((warning) => renderCallout("warning", warning)),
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

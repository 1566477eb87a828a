/** @file One device: its enrollment, its live state, its exemptions and the commands that it was given. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatDuration, formatNumber } from "../core/format.js";
import { LIVE_INTERVAL_MILLIS } from "../core/resource.js";
import { openExemptionDialog } from "../dialogs/exemption.js";
import {
  renderBadge,
  renderButton,
  renderCallout,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderResource,
  renderTable,
} from "../views/components.js";
import { createStateColumns, hasMovedAway, renderDeviceSearch } from "../views/device-state.js";
import { renderExemptionTable } from "./exemptions.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { Resource } from "../core/resource.js" */

const METERING_LABELS = { metered: "Metered", runtime: "Estimated from runtime", none: "None" };

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createDevicePage(context, parameters) {
  const deviceId = parameters.get("device") ?? "";
  /** @type {Resource<Api.DeviceDetails>} */
  const device = context.createResource(
    () => context.api.readJson(encodePath`v1/devices/${deviceId}`),
    LIVE_INTERVAL_MILLIS,
  );
  const title = `Device ${deviceId}`;
  return {
    title,
    resources: [device],
    renderPage: () => [
      renderPageHeader(title, undefined, renderDeviceSearch()),
      renderResource(device, (details) => renderDevice(context, details)),
    ],
  };
}

/**
 * @param {Context} context
 * @param {Api.DeviceDetails} device
 */
function renderDevice(context, device) {
  const { live, region } = device;
  const exemptDevice = () => openExemptionDialog(context, { deviceId: device.device_id, region });
  const exemptHome = () => openExemptionDialog(context, { homeId: device.home_id, region });
  const unknownText = hasMovedAway(device)
    ? `Moved to ${device.destination_region}. Its state is known there and at the center.`
    : `Unknown: region ${region} is cut off, or does not have the device.`;
  const canExempt = context.hasPermission("add_exemptions") && device.enrollment !== "removed";
  return [
    live?.is_disqualified &&
      renderCallout("warning", "Its meter is disqualified, so no new event selects this device."),
    live?.exclusion && renderCallout("warning", `No event selects this device: ${live.exclusion}`),
    html.div(
      { class: "columns" },
      renderPanel(
        "Live state",
        live && !hasMovedAway(device) ? renderLiveState(context, device, live) : renderCallout("warning", unknownText),
        canExempt && [
          renderButton("Exempt device…", exemptDevice),
          device.home_id && renderButton("Exempt home…", exemptHome),
        ],
      ),
      renderPanel("Enrollment", renderEnrollment(device)),
    ),
    live?.exemptions &&
      renderPanel(
        "Exemptions and opt-outs",
        renderExemptionTable(context, live.exemptions, false, { devices: [device] }),
      ),
    live &&
      renderPanel("Commands, newest first", [
        live.missing_history_regions.length > 0 &&
          renderCallout(
            "warning",
            `The commands of ${live.missing_history_regions.join(", ")}, where the device was before, are missing.`,
          ),
        renderCommands(context, device, live),
      ]),
  ];
}

/**
 * @param {Context} context
 * @param {Api.DeviceDetails} device
 * @param {Api.DeviceDetailsLive} live
 */
function renderLiveState(context, device, live) {
  const timeZone = context.getTimeZone(device.region);
  const { last_heard: lastHeard } = live;
  return renderProperties([
    ...createStateColumns(context).map(
      ([label, renderCell]) => /** @type {[string, Child]} */ ([label, renderCell(device)]),
    ),
    ["Confirmation", live.is_confirmed ? renderBadge("good", "Confirmed") : renderBadge("warning", "Unconfirmed")],
    ["Sequence number", `epoch ${live.epoch}, index ${live.index}`],
    [
      "Last heard",
      lastHeard
        ? `${timeZone.formatDateTime(lastHeard)} · ${formatDuration(context.getNowMillis() - Date.parse(lastHeard))} ago`
        : "Unknown: not since its region's nodes started",
    ],
    ["Last reported power", live.power_kw !== undefined && `${formatNumber(live.power_kw, 3)} kW`],
    ["Opted out at the device", live.is_opted_out_locally ? "Yes" : "No"],
    ["Move effective at", live.effective_at && timeZone.formatDateTime(live.effective_at)],
    ["Events this season", formatNumber(live.season_event_count)],
  ]);
}

/** @param {Api.DeviceDetails} device */
function renderEnrollment(device) {
  const unit = device.device_type === "battery" || device.device_type === "ev_charger" ? "%" : " °C";
  const limits = [
    device.comfort_min !== undefined && `at least ${device.comfort_min}${unit}`,
    device.comfort_max !== undefined && `at most ${device.comfort_max}${unit}`,
  ];
  return renderProperties([
    ["Status", formatConstant(device.enrollment)],
    ["Region", [device.region, device.destination_region].filter(Boolean).join(" → ")],
    ["Cell", [device.cell, device.destination_cell].filter(Boolean).join(" → ")],
    ["Type", `${formatConstant(device.device_type)}, ${device.rated_kw} kW`],
    ["Home", device.home_id && renderLink(device.home_id, "home", { home: device.home_id })],
    ["Substation", device.substation],
    ["Feeder", device.feeder],
    ["Program", device.program],
    ["Connector", device.connector],
    ["Vendor group", device.vendor_group],
    ["Expiry and confirmation by", formatConstant(device.expiry_enforcer)],
    ["Comfort limit", limits.filter(Boolean).join(", ") || "The appliance's own"],
    [
      "Metering",
      METERING_LABELS[device.metering] +
        (device.refresh_s > 0 ? `, refreshed every ${formatDuration(device.refresh_s * 1000)}` : ""),
    ],
    ["Plausible power", `${formatNumber(device.meter_min_kw, 1)} to ${formatNumber(device.meter_max_kw, 1)} kW`],
    ["Key generation", String(device.key_generation)],
  ]);
}

/**
 * @param {Context} context
 * @param {Api.DeviceDetails} device
 * @param {Api.DeviceDetailsLive} live
 */
function renderCommands(context, device, { commands, missing_history_regions: missingRegions }) {
  return renderTable(
    "Commands",
    commands.toReversed(),
    [
      ["Takes effect", (command) => context.getTimeZone(device.region).formatDateTime(command.start)],
      ["Issued", (command) => context.getTimeZone(device.region).formatDateTime(command.time)],
      ["Command", (command) => (command.is_curtailment ? "Curtail" : "Release")],
      ["Cause", (command) => formatConstant(command.cause)],
      ["Event", ({ event_id: event }) => renderLink(event, "event", { event })],
      ["Epoch", (command) => formatNumber(command.epoch), "number"],
      ["Index", (command) => formatNumber(command.index), "number"],
      context.canOpenPage("proof") && [
        "Result",
        ({ event_id: event }) => renderLink("Proof", "proof", { event, device: device.device_id }),
      ],
    ],
    missingRegions.length > 0 ? `None in ${device.region}.` : "No event has selected this device.",
  );
}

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
  renderNote,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderResource,
  renderTable,
} from "../views/components.js";
import { renderDeviceSearch } from "../views/forms.js";
import { renderExemptionTable } from "./exemptions.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createDevicePage(context, parameters) {
  const deviceId = parameters.get("device");
  /** @type {Resource<Api.DeviceDetails>} */
  const device = context.createResource(
    () => context.api.readJson(encodePath`v1/devices/${deviceId ?? ""}`),
    LIVE_INTERVAL_MILLIS,
  );
  const title = deviceId ? `Device ${deviceId}` : "Devices";
  return {
    title,
    resources: deviceId ? [device] : [],
    renderPage: () => [
      renderPageHeader(title, undefined, renderDeviceSearch("Show device", "device", {})),
      deviceId
        ? renderResource(device, (details) => renderDevice(context, details))
        : renderPanel("Device history", renderNote("Enter a device ID to see its state, exemptions and commands.")),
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
  const canExempt = context.hasRole("dispatcher") && device.enrollment !== "removed";
  return [
    html.div(
      { class: "columns" },
      renderPanel(
        "Live state",
        live
          ? renderLiveState(context, region, live)
          : renderCallout("warning", `Unknown: region ${region} is cut off, or does not have the device.`),
        canExempt && [
          renderButton("Exempt device…", exemptDevice),
          device.home_id && renderButton("Exempt home…", exemptHome),
        ],
      ),
      renderPanel("Enrollment", renderEnrollment(device)),
    ),
    live?.exemptions && renderPanel("Exemptions and opt-outs", renderExemptionTable(context, live.exemptions, false)),
    live && renderPanel("Commands, newest first", renderCommands(context, device, live.commands)),
  ];
}

/**
 * @param {Context} context
 * @param {string} region
 * @param {Api.DeviceDetailsLive} live
 */
function renderLiveState(context, region, live) {
  const timeZone = context.getTimeZone(region);
  const { last_heard: lastHeard } = live;
  return renderProperties([
    [
      "Desired state",
      live.is_curtailment && live.event_id
        ? ["Curtail for ", renderLink(live.event_id, "event", { event: live.event_id })]
        : "Normal operation",
    ],
    ["Confirmation", live.is_confirmed ? renderBadge("good", "Confirmed") : renderBadge("warning", "Unconfirmed")],
    ["Command expires", live.expires_at && timeZone.formatDateTime(live.expires_at)],
    ["Sequence number", `epoch ${live.epoch}, index ${live.index}`],
    [
      "Last heard",
      lastHeard &&
        `${timeZone.formatDateTime(lastHeard)} · ${formatDuration(context.getNowMillis() - Date.parse(lastHeard))} ago`,
    ],
    ["Last reported power", live.power_kw !== undefined && `${formatNumber(live.power_kw, 3)} kW`],
    ["Opted out at the device", live.is_opted_out_locally ? "Yes" : "No"],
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
    ["Type", `${formatConstant(device.device_type)}, ${device.rated_kw} kW`],
    ["Home", device.home_id],
    ["Substation", device.substation],
    ["Feeder", device.feeder],
    ["Program", device.program],
    ["Comfort limit", limits.filter(Boolean).join(", ") || "The appliance's own"],
    ["Key generation", String(device.key_generation)],
  ]);
}

/**
 * @param {Context} context
 * @param {Api.DeviceDetails} device
 * @param {Api.DeviceDetailsCommand[]} commands
 */
function renderCommands(context, device, commands) {
  return renderTable(
    "Commands",
    commands.toReversed(),
    [
      ["Time", (command) => context.getTimeZone(device.region).formatDateTime(command.time)],
      ["Command", (command) => (command.is_curtailment ? "Curtail" : "Release")],
      ["Cause", (command) => formatConstant(command.cause)],
      ["Event", ({ event_id: event }) => renderLink(event, "event", { event })],
      ["Epoch", (command) => formatNumber(command.epoch), "number"],
      ["Index", (command) => formatNumber(command.index), "number"],
      context.isCenter && [
        "Result",
        ({ event_id: event }) => renderLink("Proof", "proof", { event, device: device.device_id }),
      ],
    ],
    "No event has selected this device.",
  );
}

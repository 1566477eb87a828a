/** @file One home: what each of its devices is doing, its exemptions, its earnings and its commands. */

import { ApiError, encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { LIVE_INTERVAL_MILLIS, SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { openExemptionDialog } from "../dialogs/exemption.js";
import {
  renderButton,
  renderCallout,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderResource,
  renderTable,
} from "../views/components.js";
import { createStateColumns, renderDeviceSearch } from "../views/device-state.js";
import { renderEarnings } from "../views/earnings.js";
import { renderExemptionTable } from "./exemptions.js";

/** @import { Context, Page } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters
 * @returns {Page}
 */
export function createHomePage(context, parameters) {
  const homeId = parameters.get("home") ?? "";
  /** @type {Resource<Api.HomeDetails>} */
  const home = context.createResource(() => context.api.readJson(encodePath`v1/homes/${homeId}`), LIVE_INTERVAL_MILLIS);
  /** @type {Resource<Api.HomeEarnings> | undefined} */
  const earnings =
    context.isCenter && context.hasPermission("read_earnings")
      ? context.createResource(
          () => context.api.readJson(encodePath`v1/homes/${homeId}/earnings`),
          SLOW_INTERVAL_MILLIS,
        )
      : undefined;
  const title = `Home ${homeId}`;
  return {
    title,
    resources: earnings ? [home, earnings] : [home],
    renderPage: () => [
      renderPageHeader(title, undefined, renderDeviceSearch()),
      home.error instanceof ApiError && home.error.hasType("not-found")
        ? [renderAbsence(context, homeId), earnings?.value && renderEarnings(context, earnings, [])]
        : renderResource(home, ({ devices, exemptions }) =>
            html.div({ class: "stack stacked-rows" }, [
              renderPanel(
                "Devices",
                renderTable(
                  "Devices",
                  devices,
                  [
                    ["Device", ({ device_id: device }) => renderLink(device, "device", { device })],
                    ["Type", (device) => formatConstant(device.device_type)],
                    ["Region", (device) => device.region],
                    ...createStateColumns(context),
                  ],
                  "No device of this home is enrolled.",
                ),
                context.hasPermission("add_exemptions") &&
                  renderButton("Exempt home…", () =>
                    openExemptionDialog(context, { homeId, region: devices[0]?.region }),
                  ),
              ),
              exemptions &&
                renderPanel(
                  "Exemptions and opt-outs",
                  renderExemptionTable(context, exemptions, true, { search: homeId, devices }),
                ),
              earnings && renderEarnings(context, earnings, devices, exemptions),
              renderPanel("Commands, newest first", renderHistory(context, devices)),
            ]),
          ),
    ],
  };
}

/**
 * @param {Context} context
 * @param {string} homeId
 */
function renderAbsence({ isCenter, session }, homeId) {
  return renderCallout(
    "critical",
    isCenter
      ? `No enrolled device has the home ID ${homeId}. Its devices may have been removed.`
      : [
          `No device of ${session.site} has the home ID ${homeId}. For a home of another region, open `,
          html.a({ href: `${session.center_urls[0]}/${createAddress("home", { home: homeId })}` }, "the center's page"),
          ".",
        ],
  );
}

/**
 * @param {Context} context
 * @param {Api.DeviceDetails[]} devices
 */
function renderHistory(context, devices) {
  const commands = devices
    .flatMap((device) => (device.live?.commands ?? []).map((command) => ({ device, ...command })))
    .reverse()
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  const missingRegions = new Set(devices.flatMap(({ live, region }) => live?.missing_history_regions ?? [region]));
  return [
    missingRegions.size > 0 &&
      renderCallout("warning", `The commands of ${[...missingRegions].join(", ")} are missing.`),
    renderTable("Commands", commands, [
      ["Issued", ({ device, time }) => context.getTimeZone(device.region).formatDateTime(time)],
      ["Takes effect", ({ device, start }) => context.getTimeZone(device.region).formatDateTime(start)],
      ["Device", ({ device }) => device.device_id],
      ["Command", (command) => (command.is_curtailment ? "Curtail" : "Release")],
      ["Cause", (command) => formatConstant(command.cause)],
      ["Event", ({ event_id: event }) => renderLink(event, "event", { event }), "wrap"],
    ]),
  ];
}

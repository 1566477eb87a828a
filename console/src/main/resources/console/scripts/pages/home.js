/** @file One home: what each of its devices is doing, and its exemptions. */

import { encodePath } from "../core/api.js";
import { formatConstant } from "../core/format.js";
import { LIVE_INTERVAL_MILLIS } from "../core/resource.js";
import { openExemptionDialog } from "../dialogs/exemption.js";
import {
  renderButton,
  renderLink,
  renderPageHeader,
  renderPanel,
  renderResource,
  renderTable,
} from "../views/components.js";
import { createStateColumns, renderDeviceSearch } from "../views/device-state.js";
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
  const title = `Home ${homeId}`;
  return {
    title,
    resources: [home],
    renderPage: () => [
      renderPageHeader(title, undefined, renderDeviceSearch()),
      renderResource(home, ({ devices, exemptions }) => [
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
            renderButton("Exempt home…", () => openExemptionDialog(context, { homeId, region: devices[0]?.region })),
        ),
        exemptions &&
          renderPanel(
            "Exemptions and opt-outs",
            renderExemptionTable(context, exemptions, true, { search: homeId, devices }),
          ),
      ]),
    ],
  };
}

/** @file The enrolled devices, or those whose identifier or home matches a search. */

import { ApiError, encodePath } from "../core/api.js";
import { formatConstant } from "../core/format.js";
import { createAddress } from "../core/navigation.js";
import { renderLink, renderPageHeader, renderPanel, renderResource, renderTable } from "../views/components.js";
import { renderDeviceSearch } from "../views/device-state.js";
import { renderExportButton } from "../views/export-button.js";
import { PagedList } from "../views/paged-list.js";

/** @import { Context, Page } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters `search`; if it names exactly one home or device, that page opens instead
 * @returns {Page}
 */
export function createDevicesPage(context, parameters) {
  const search = parameters.get("search") ?? "";
  // A browser removes these segments from a path.
  const isPathSegment = !["", ".", ".."].includes(search);
  const address = location.hash;
  /** @type {PagedList<Api.DeviceDetails>} */
  const devices = new PagedList(context, encodePath`v1/devices?limit=50&search=${search}`, Infinity);
  const lookup = context.createResource(async () => {
    const [pageName, otherPageName] = isPathSegment ? await findExactMatches(context, search) : [];
    if (pageName && !otherPageName && location.hash === address) {
      location.replace(createAddress(pageName, { [pageName]: search }));
    } else {
      devices.refreshValue(true);
    }
    return devices;
  });
  const fetchExport = () => context.api.readFile(encodePath`v1/device-exports?search=${search}`);
  return {
    title: "Devices",
    resources: [lookup],
    renderPage: () => [
      renderPageHeader("Homes and devices", undefined, renderDeviceSearch(search)),
      renderPanel(
        search ? `Matches of ${search}` : "All devices",
        renderResource(lookup, (list) => list.renderList(renderDevices)),
        [
          context.canOpenPage("faulty-meters") && renderLink("Faulty meters", "faulty-meters"),
          renderExportButton(context, "Download CSV", "devices.csv", fetchExport),
        ],
      ),
    ],
  };
}

/**
 * Returns the names of the pages that exist for `id`.
 *
 * @param {Context} context
 * @param {string} id
 */
async function findExactMatches(context, id) {
  /** @param {string} path */
  const fetchIsFound = (path) =>
    context.api.readJson(path).then(
      () => true,
      (error) => (error instanceof ApiError && error.hasType("not-found") ? false : Promise.reject(error)),
    );
  // A home without devices may have earnings.
  const isHome =
    (await fetchIsFound(encodePath`v1/homes/${id}`)) ||
    (context.isCenter &&
      context.hasPermission("read_earnings") &&
      (await fetchIsFound(encodePath`v1/homes/${id}/earnings`)));
  return [...(isHome ? ["home"] : []), ...((await fetchIsFound(encodePath`v1/devices/${id}`)) ? ["device"] : [])];
}

/** @param {Api.DeviceDetails[]} devices */
function renderDevices(devices) {
  return renderTable(
    "Devices",
    devices,
    [
      ["Device", ({ device_id: device }) => renderLink(device, "device", { device })],
      ["Home", ({ home_id: home }) => home && renderLink(home, "home", { home })],
      ["Type", (device) => formatConstant(device.device_type)],
      ["Region", (device) => device.region],
      ["Substation", (device) => device.substation],
      ["Feeder", (device) => device.feeder],
      ["Program", (device) => device.program],
    ],
    "No home or device matches.",
  );
}

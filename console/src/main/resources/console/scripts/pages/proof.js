/** @file One device's row of a result, with its readings, its baseline and the check of its hashes. */

import { ApiError, encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatNumber } from "../core/format.js";
import { downloadFile } from "../core/navigation.js";
import { getCellName } from "../model/cells.js";
import { checkProof } from "../model/proof-check.js";
import { hasReboundInterval } from "../model/proof-intervals.js";
import { checkReachable, findVersion, getVersionPath } from "../model/row-changes.js";
import {
  renderBadge,
  renderButton,
  renderLink,
  renderNote,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderResource,
  renderTable,
} from "../views/components.js";
import { renderReadings } from "../views/readings.js";
import { renderSupersededNotice } from "./result.js";

/** @import { Context, Page } from "../core/context.js" */

/** @typedef {Awaited<ReturnType<typeof fetchProof>>} DeviceProofs */
/** @typedef {{ manifest: Api.RegionalManifest, proof: Api.DeviceProof, checks: Awaited<ReturnType<typeof checkProof>> }} CheckedProof */

/**
 * @param {Context} context
 * @param {URLSearchParams} parameters `event`, `device`, and `version`, by default the newest
 * @returns {Page}
 */
export function createProofPage(context, parameters) {
  const eventId = parameters.get("event") ?? "";
  const deviceId = parameters.get("device") ?? "";
  const resource = context.createResource(() => fetchProof(context, eventId, deviceId, parameters.get("version")));
  return {
    title: `Proof of ${deviceId}`,
    resources: [resource],
    renderPage: () => {
      const version = resource.value?.event.manifest.version;
      const home = findMeteredHome(resource.value?.rows[0]);
      const deviceLink = renderLink(deviceId, "device", { device: deviceId });
      return [
        renderPageHeader(
          [
            "Proof of ",
            home ? ["home ", renderLink(home, "home", { home }), ", with device ", deviceLink] : deviceLink,
          ],
          version !== undefined &&
            renderLink(`Event ${eventId}, version ${version}`, "result", { event: eventId, version }),
        ),
        (resource.error || Boolean(resource.value?.failedRegions.length)) &&
          html.div(renderButton("Retry", () => resource.refreshValue(true))),
        renderResource(resource, (proofs) => [
          renderSupersededNotice(proofs.event.manifest, proofs.versions, "proof", { device: deviceId }),
          renderRegions(proofs),
          proofs.rows.map((checked) => [
            html.div({ class: "columns" }, renderRow(checked), renderChecks(checked, proofs)),
            renderReadings(context, checked.proof, checked.manifest),
            renderPanel(
              "Merkle path, from the row to the root",
              renderTable("Merkle path", checked.proof.merkle_path, [
                ["Sibling", (step) => (step.is_sibling_left ? "Left" : "Right")],
                ["Hash", (step) => html.code(step.sibling_hash)],
              ]),
            ),
          ]),
        ]),
      ];
    },
  };
}

/**
 * Asks every region of the version, since a device that moved during the event can have a row in each.
 *
 * @param {Context} context
 * @param {string} eventId
 * @param {string} deviceId
 * @param {string | null} versionNumber
 */
async function fetchProof({ api, monitor }, eventId, deviceId, versionNumber) {
  /** @type {Api.ResultResponsesVersions} */
  const { versions } = await api.readJson(encodePath`v1/events/${eventId}/results`);
  const version = findVersion(versions, versionNumber);
  if (!version) {
    throw new Error(`Event ${eventId} has no result${versionNumber ? ` version ${versionNumber}` : " yet"}.`);
  }
  const { event } = version;
  const missingRegions = event.manifest.missing_regions.join(", ");
  /** @type {unknown} */
  let failure = new Error(
    `Device ${deviceId} has no row in version ${event.manifest.version}${missingRegions && `, which lacks ${missingRegions}`}.`,
  );
  /** @type {CheckedProof[]} */
  const rows = [];
  const failedRegions = [];
  const cutOffRegions = await monitor.fetchCutOffRegions();
  for (const { manifest } of version.regions) {
    try {
      checkReachable([getCellName(manifest)], cutOffRegions);
      /** @type {Api.DeviceProof} */
      const proof = await api.readJson(getVersionPath(manifest, encodePath`proof?device_id=${deviceId}`));
      rows.push({ manifest, proof, checks: await checkProof(proof, event) });
    } catch (error) {
      if (!(error instanceof ApiError && error.hasType("not-found"))) {
        failure = error;
        failedRegions.push(getCellName(manifest));
      }
    }
  }
  if (rows.length === 0) {
    throw failure;
  }
  rows.sort(
    (first, second) => Number(second.proof.row.participant.treated) - Number(first.proof.row.participant.treated),
  );
  return { event, versions, rows, failedRegions };
}

/** Returns the home's ID if the row is that of a whole home. @param {CheckedProof | undefined} checked */
function findMeteredHome(checked) {
  return checked?.manifest.parameters.source === "premises" ? checked.proof.row.participant.home_id : undefined;
}

/** @param {DeviceProofs} proofs */
function renderRegions({ rows, failedRegions }) {
  const totalWh = rows.reduce((sum, { proof }) => sum + proof.row.shed_wh, 0);
  const regions = rows.map(({ manifest }) => getCellName(manifest)).join(" and ");
  return [
    rows.length > 1 &&
      renderPanel(
        "Total",
        html.p(html.strong(`${formatNumber(totalWh)} Wh`), ` shed, in the rows of ${regions} below.`),
      ),
    failedRegions.length > 0 &&
      html.p(
        renderBadge("warning", "Incomplete"),
        ` No answer from ${failedRegions.join(", ")}, which may have another row of this device.`,
      ),
  ];
}

/** @param {CheckedProof} checked */
function renderRow(checked) {
  const {
    proof: { row },
    manifest,
  } = checked;
  const { participant } = row;
  const home = findMeteredHome(checked);
  return renderPanel("Row", [
    renderProperties([
      ["Meter", home ? `The revenue meter of home ${home}. All its devices share this one row.` : "The device's own"],
      ["Shed", html.strong(`${formatNumber(row.shed_wh)} Wh`)],
      ["Metered", `${formatNumber(row.metered_wh)} Wh`],
      [
        "Shed in ramps",
        row.ramps &&
          `${formatNumber(row.ramps.ramp_in_shed_wh)} Wh before the window, ${formatNumber(row.ramps.ramp_out_shed_wh)} Wh after`,
      ],
      ["Rebound", (row.rebound_wh !== 0 || hasReboundInterval(manifest)) && `${formatNumber(row.rebound_wh)} Wh`],
      [
        "Group",
        `${participant.treated ? "Selected" : "Control"}, stratum ${participant.stratum} of ${getCellName(manifest)}`,
      ],
      ["Method", html.code([row.method, row.adjustment].filter(Boolean).join(", "))],
      ["Baseline days", row.selected_days.length > 0 && `${row.selected_days.join(", ")} days before`],
      ["Missing intervals", `${formatNumber(row.missing_interval_count)} of those credited in the window`],
      ["Flags", row.flags.map(formatConstant).join(", ")],
      [
        "Commands",
        participant.commands !== "" && participant.commands.split(" ").map((text) => html.p(html.code(text))),
      ],
    ]),
    renderNote(`Only totals are precise. One ${home ? "home" : "device"}'s shed is a reproducible estimate.`),
  ]);
}

/**
 * @param {CheckedProof} checked
 * @param {DeviceProofs} proofs
 */
function renderChecks({ checks }, { event, rows }) {
  const [device, ...otherRows] = rows.map(({ proof }) => proof);
  const content = { event_manifest: event.signed, device, other_regions: otherRows.length > 0 ? otherRows : undefined };
  // The name is part of a shell command, so any other character is percent-encoded.
  const fileName = encodeURIComponent(
    `proof-${event.manifest.event_id}-v${event.manifest.version}-${device?.row.participant.device_id}.json`,
  ).replace(/[!'()*~]/g, (character) => `%${character.charCodeAt(0).toString(16)}`);
  const saveProof = () => downloadFile(fileName, [JSON.stringify(content)]);
  return renderPanel(
    "Hashes, recomputed in this browser",
    [
      renderTable("Checks", checks, [
        ["Check", ({ holds }) => (holds ? renderBadge("good", "Matches") : renderBadge("critical", "Mismatch"))],
        ["Claim", ({ claim, hash }) => [claim, html.small(html.code(hash))], "wrap"],
      ]),
      renderNote([
        "To check the signatures and recompute the shed, download the proof and run ",
        html.code(`gridshed results audit ${fileName} --public-key results-public.pem --newest-hash HASH`),
        `, where HASH is that of version ${event.manifest.version}, obtained separately.`,
      ]),
    ],
    renderButton("Download proof", saveProof),
  );
}

/** @file Reads the devices whose rows differ between two versions of a result, and keeps the largest differences. */

import { encodePath } from "../core/api.js";
import { getCellName } from "./cells.js";

/** @import { ApiClient } from "../core/api.js" */

/**
 * @typedef {object} RowChanges
 * @property {(Api.RowChange & { region: string, cell?: string })[]} changes the largest in the pages read so far, largest first
 * @property {number} changeCount all in those pages
 * @property {number} readPageCount
 * @property {number} pageCount the pages of the regions whose version differs
 */

/** A page covers 2,048 devices, and a fleet has thousands of pages. */
const MAX_PAGES_PER_STEP = 20;
const MAX_CHANGE_COUNT = 400;

/**
 * Continues from `previous` for one step's pages.
 *
 * @param {ApiClient} api
 * @param {Api.ResultVersion | undefined} base absent to list every row
 * @param {Api.ResultVersion} version
 * @param {RowChanges | undefined} previous
 * @returns {Promise<RowChanges>}
 */
export async function fetchRowChanges(api, base, version, previous) {
  const pages = listChangedPages(base, version);
  let { changes = [], changeCount = 0, readPageCount = 0 } = previous ?? {};
  for (const page of pages.slice(readPageCount, readPageCount + MAX_PAGES_PER_STEP)) {
    const pageChanges = await fetchPageChanges(api, page);
    changes = [...changes, ...pageChanges]
      .sort(
        (first, second) =>
          Math.abs(computeDifferenceWh(second)) - Math.abs(computeDifferenceWh(first)) ||
          Math.abs(computeRampDifferenceWh(second)) - Math.abs(computeRampDifferenceWh(first)),
      )
      .slice(0, MAX_CHANGE_COUNT);
    changeCount += pageChanges.length;
    readPageCount++;
  }
  return { changes, changeCount, readPageCount, pageCount: pages.length };
}

/**
 * Returns the pages of the regions whose version differs.
 *
 * @param {Api.ResultVersion | undefined} base
 * @param {Api.ResultVersion} version
 */
export function listChangedPages(base, version) {
  const baseManifests = new Map(base?.regions.map(({ manifest }) => [getCellName(manifest), manifest]));
  return version.regions.flatMap(({ manifest }) => {
    const { version: baseVersion = 0, page_count: basePageCount = 0 } = baseManifests.get(getCellName(manifest)) ?? {};
    const length = baseVersion === manifest.version ? 0 : Math.max(manifest.page_count, basePageCount);
    return Array.from({ length }, (_, index) => ({ manifest, index, baseVersion }));
  });
}

/**
 * @param {ApiClient} api
 * @param {ReturnType<typeof listChangedPages>[number]} page
 */
export async function fetchPageChanges(api, { manifest, index, baseVersion }) {
  /** @type {Api.ResultResponsesChanges} */
  const page = await fetchRegionalPage(api, manifest, `${index}/changes?base_version=${baseVersion}`);
  return page.changes.map((change) => ({ ...change, region: manifest.region, cell: manifest.cell }));
}

/**
 * Names the region in any error, because the center's message does not.
 *
 * @template T
 * @param {ApiClient} api
 * @param {Api.RegionalManifest} manifest
 * @param {string} pagePath
 * @returns {Promise<T>}
 */
export async function fetchRegionalPage(api, manifest, pagePath) {
  try {
    return await api.readJson(getVersionPath(manifest, `pages/${pagePath}`));
  } catch (error) {
    throw new Error(`No rows from ${getCellName(manifest)}. ${/** @type {Error} */ (error).message}`);
  }
}

/**
 * Throws if one of `regions`, which hold the requested rows, is cut off.
 *
 * @param {string[]} regions
 * @param {string[]} cutOffRegions
 */
export function checkReachable(regions, cutOffRegions) {
  const region = regions.find((name) => cutOffRegions.includes(name));
  if (region) {
    throw new Error(`Region ${region} is cut off, and only it has its rows.`);
  }
}

/** @param {Api.RowChange} change */
export function computeDifferenceWh({ before, after }) {
  return after.shed_wh - (before?.shed_wh ?? 0);
}

/** @param {Api.RegionalManifestPublishedManifest[]} regions */
export function listPages(regions) {
  return regions.flatMap(({ manifest }) =>
    Array.from({ length: manifest.page_count }, (_, index) => ({ manifest, index })),
  );
}

/**
 * @param {Api.RegionalManifest} manifest
 * @param {string} subpath encoded, and possibly with a query
 */
export function getVersionPath(manifest, subpath) {
  const path = encodePath`v1/events/${manifest.event_id}/results/regions/${manifest.region}/versions/${manifest.version}/`;
  return path + subpath + (manifest.cell ? `${subpath.includes("?") ? "&" : "?"}cell=${manifest.cell}` : "");
}

/**
 * @param {Api.ResultVersion[]} versions their numbers have a gap after a restore
 * @param {string | null} number null for the newest version
 */
export function findVersion(versions, number) {
  return number === null ? versions.at(-1) : versions.find(({ event }) => event.manifest.version === Number(number));
}

/** @param {{ before?: { ramps?: Api.RampShed }, after: { ramps?: Api.RampShed } }} change of a row or of totals */
export function computeRampDifferenceWh({ before, after }) {
  return sumRampsWh(after.ramps) - sumRampsWh(before?.ramps);
}

/** @param {Api.RampShed | undefined} ramps */
export function sumRampsWh(ramps) {
  return ramps ? ramps.ramp_in_shed_wh + ramps.ramp_out_shed_wh : 0;
}

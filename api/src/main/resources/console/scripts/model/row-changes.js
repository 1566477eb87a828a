/** @file Reads the devices whose rows differ between two versions of a result, a few pages at a time. */

import { encodePath } from "../core/api.js";

/** @import { ApiClient } from "../core/api.js" */

/**
 * @typedef {object} RowChanges
 * @property {(Api.RowChange & { region: string })[]} changes those found so far
 * @property {number} readPageCount
 * @property {number} pageCount the pages of the regions whose version differs
 */

/** A page covers 2,048 devices, and a fleet has thousands of pages. */
const MAX_PAGES_PER_STEP = 20;

/**
 * Continues from `previous` until there are `minimumCount` changes, or for one step's pages.
 *
 * @param {ApiClient} api
 * @param {Api.ResultVersion | undefined} base absent to list every row
 * @param {Api.ResultVersion} version
 * @param {RowChanges | undefined} previous
 * @param {number} minimumCount
 * @returns {Promise<RowChanges>}
 */
export async function fetchRowChanges(api, base, version, previous, minimumCount) {
  const pages = version.regions.flatMap(({ manifest }) => {
    const baseVersion = base?.event.manifest.regions.find(({ region }) => region === manifest.region)?.version ?? 0;
    const length = baseVersion === manifest.version ? 0 : manifest.page_count;
    return Array.from({ length }, (_, index) => ({ manifest, baseVersion, index }));
  });
  const changes = [...(previous?.changes ?? [])];
  let readPageCount = previous?.readPageCount ?? 0;
  for (const { manifest, baseVersion, index } of pages.slice(readPageCount, readPageCount + MAX_PAGES_PER_STEP)) {
    if (changes.length >= minimumCount) {
      break;
    }
    /** @type {Api.ResultResponsesChanges} */
    const page = await api.readJson(`${getVersionPath(manifest)}/pages/${index}/changes?base_version=${baseVersion}`);
    changes.push(...page.changes.map((change) => ({ ...change, region: manifest.region })));
    readPageCount++;
  }
  return { changes, readPageCount, pageCount: pages.length };
}

/** @param {Api.RegionalManifest} manifest */
export function getVersionPath(manifest) {
  return encodePath`v1/events/${manifest.event_id}/results/regions/${manifest.region}/versions/${manifest.version}`;
}

/**
 * @param {Api.ResultVersion[]} versions their numbers have a gap after a restore
 * @param {string | null} number null for the newest version
 */
export function findVersion(versions, number) {
  return number === null ? versions.at(-1) : versions.find(({ event }) => event.manifest.version === Number(number));
}

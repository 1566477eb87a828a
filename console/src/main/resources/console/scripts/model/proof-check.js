/** @file Recomputes the hashes of a device's proof, in the encodings that docs/reference/results.md specifies. */

import { flattenRow } from "./result-rows.js";

const LEAF_PREFIX = 0;
const NODE_PREFIX = 1;

/**
 * Checks each link from the readings to the event's manifest. It checks neither signatures nor the shed.
 *
 * @param {Api.DeviceProof} proof
 * @param {Api.EventManifestPublishedManifest} event
 */
export async function checkProof(proof, event) {
  const leafHash = await computeHash([LEAF_PREFIX, ...encodeRow(proof.row)]);
  let rootHash = leafHash;
  for (const step of proof.merkle_path) {
    const children = step.is_sibling_left ? step.sibling_hash + rootHash : rootHash + step.sibling_hash;
    rootHash = await computeHash([NODE_PREFIX, ...(children.match(/../g) ?? []).map((hex) => parseInt(hex, 16))]);
  }
  const inputHash = await computeHash(encodeReadings(proof.readings));
  const regionalHash = await computeHash(encodeText(proof.manifest.document));
  const eventHash = await computeHash(encodeText(event.signed.document));
  /** @type {Api.RegionalManifest} */
  const regionalManifest = JSON.parse(proof.manifest.document);
  /** @type {Api.EventManifest} */
  const eventManifest = JSON.parse(event.signed.document);
  return [
    { claim: "The readings have the row's input hash", hash: inputHash, holds: inputHash === proof.row.input_hash },
    {
      claim: "The row and its Merkle path lead to the region's root",
      hash: rootHash,
      holds: rootHash === regionalManifest.rows_root,
    },
    {
      claim: "The event's manifest lists the region's manifest",
      hash: regionalHash,
      holds: eventManifest.regions.some((reference) => reference.hash === regionalHash),
    },
    { claim: "The event's manifest has the version's hash", hash: eventHash, holds: eventHash === event.hash },
  ];
}

/** @param {Api.ResultRow} row */
function encodeRow(row) {
  return Object.values(flattenRow(row)).flatMap((field) => {
    const bytes = encodeText(String(field));
    return [...encodeInteger(bytes.length).reverse(), ...bytes];
  });
}

/**
 * Each run of consecutive readings with equal flags gives its first offset, its flags, its length and its values.
 *
 * @param {Api.DeviceReadings} readings
 */
function encodeReadings({ interval_offsets: offsets, energy_wh: energies, flags }) {
  /** @type {{ offset: number, flags: number, values: number[] }[]} */
  const runs = [];
  offsets.forEach((offset, index) => {
    const run = runs.at(-1);
    if (!run || offset !== run.offset + run.values.length || flags[index] !== run.flags) {
      runs.push({ offset, flags: flags[index] ?? 0, values: [] });
    }
    runs.at(-1)?.values.push(energies[index] ?? 0);
  });
  return runs.flatMap((run) => [run.offset, run.flags, run.values.length, ...run.values]).flatMap(encodeInteger);
}

/**
 * Returns the four bytes of `value`, little-endian.
 *
 * @param {number} value
 */
function encodeInteger(value) {
  return [0, 8, 16, 24].map((shift) => (value >>> shift) & 0xff);
}

/** @param {string} text */
function encodeText(text) {
  return [...new TextEncoder().encode(text)];
}

/**
 * Returns the SHA-256 in hexadecimal.
 *
 * @param {number[]} bytes
 */
async function computeHash(bytes) {
  const digest = await crypto.subtle.digest("SHA-256", Uint8Array.from(bytes));
  return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

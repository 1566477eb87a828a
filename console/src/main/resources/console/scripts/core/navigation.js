/** @file Page addresses, which have the form `#page?name=value`. */

/**
 * @param {string} pageName
 * @param {Record<string, string | number>} [parameters]
 */
export function createAddress(pageName, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).map(([name, value]) => [name, String(value)]));
  return `#${pageName}${query.size > 0 ? `?${query}` : ""}`;
}

/**
 * Opens `address`, and loads its page anew if it is open already.
 *
 * @param {string} address
 */
export function openAddress(address) {
  if (location.hash === address) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  } else {
    location.assign(address);
  }
}

/** @param {string} address */
export function parseAddress(address) {
  const [pageName, ...query] = address.slice(1).split("?");
  return { pageName: pageName || "overview", parameters: new URLSearchParams(query.join("?")) };
}

/**
 * Saves `parts` as a file. A link to the API cannot, because it would lack the token.
 *
 * @param {string} fileName
 * @param {BlobPart[]} parts
 */
export function downloadFile(fileName, parts) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @file Links to the homes and devices that an exemption or an audit entry concerns. */

import { html } from "../core/dom.js";
import { formatConstant, formatNumber } from "../core/format.js";
import { renderLink } from "./components.js";

const MAX_LINK_COUNT = 4;

/**
 * @param {Pick<Api.Exemption, "home_ids" | "home_count" | "device_ids" | "device_count">} subject
 * @param {string} [search] the identifiers that contain it come first
 */
export function renderSubjectLinks(subject, search = "") {
  /** @param {string} id */
  const getRank = (id) => (id.toLowerCase().includes(search.toLowerCase()) ? 0 : 1);
  return /** @type {const} */ (["home", "device"]).map((pageName) => {
    const ids = subject[`${pageName}_ids`] ?? [];
    const count = subject[`${pageName}_count`];
    const shownIds = ids.toSorted((first, second) => getRank(first) - getRank(second)).slice(0, MAX_LINK_COUNT);
    return (
      ids.length > 0 &&
      html.p(
        `${formatConstant(pageName)}${ids.length > 1 ? "s" : ""} `,
        shownIds.map((id, index) => [index > 0 && ", ", renderLink(id, pageName, { [pageName]: id })]),
        ids.length > MAX_LINK_COUNT && ` and ${count ? `${formatNumber(count - MAX_LINK_COUNT)} ` : ""}more`,
      )
    );
  });
}

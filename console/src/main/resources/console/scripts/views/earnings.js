/** @file A home's approved payments, each with its explanation. */

import { renderLink, renderPanel, renderResource, renderTable } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Resource } from "../core/resource.js" */

const DOLLAR_FORMAT = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });

/** @param {number} cents */
function formatCents(cents) {
  return DOLLAR_FORMAT.format(cents / 100);
}

/**
 * @param {Context} context
 * @param {Resource<Api.HomeEarnings>} earnings
 * @param {string} region
 */
export function renderEarnings(context, earnings, region) {
  return renderResource(earnings, ({ total_cents: totalCents, lines }) =>
    renderPanel(
      `Earnings: ${formatCents(totalCents)}`,
      renderTable(
        "Earnings",
        [...lines].reverse(),
        [
          ["Approved", (line) => context.getTimeZone(region).formatDateTime(line.approved_at)],
          [
            "For",
            ({ event_id: event, season }) => (event ? renderLink(event, "event", { event }) : `Season ${season}`),
            "wrap",
          ],
          ["Program", (line) => line.program],
          ["Account", (line) => line.account_id ?? "None"],
          ["Amount", (line) => formatCents(line.amount_cents), "number"],
          ["Explanation", (line) => line.explanation, "wrap"],
        ],
        "No approved payment run includes this home.",
      ),
    ),
  );
}

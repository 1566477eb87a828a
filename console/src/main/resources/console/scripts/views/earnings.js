/** @file A home's approved payments, each with its explanation. */

import { explainAbsence } from "../model/absence.js";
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
 * @param {Api.DeviceDetails[]} devices the home's
 * @param {Api.Exemption[]} [exemptions] the home's
 */
export function renderEarnings(context, earnings, devices, exemptions = []) {
  const timeZone = devices[0] ? context.getTimeZone(devices[0].region) : context.timeZone;
  return renderResource(earnings, ({ total_cents: totalCents, lines, newest_run_approved_at: approvedAt }) =>
    renderPanel(
      `Earnings: ${formatCents(totalCents)}`,
      renderTable(
        "Earnings",
        [...lines].reverse(),
        [
          ["Approved", (line) => timeZone.formatDateTime(line.approved_at)],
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
        approvedAt
          ? [
              `The runs approved up to ${timeZone.formatDateTime(approvedAt)} pay this home nothing.`,
              ...explainAbsence(devices, exemptions, approvedAt, timeZone),
            ].join(" ")
          : "No payment run has been approved yet.",
      ),
    ),
  );
}

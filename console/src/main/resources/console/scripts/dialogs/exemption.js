/** @file Adds and removes exemptions and opt-outs. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { formatConstant, formatCoverage, formatNumber } from "../core/format.js";
import { renderCallout, renderProperties } from "../views/components.js";
import { renderField, renderSelect, TEXT_INPUT, TIME_INPUT } from "../views/forms.js";
import { openChangeDialog, openFormDialog } from "./dialog.js";

/** @import { Context } from "../core/context.js" */

/**
 * @param {Context} context
 * @param {{ deviceId?: string, homeId?: string, region?: string }} [subject] fills the form
 */
export function openExemptionDialog(context, { deviceId, homeId, region } = {}) {
  const timeZone = region ? context.getTimeZone(region) : context.timeZone;
  const formId = crypto.randomUUID();
  openFormDialog(context, {
    title: "Exempt from curtailment",
    submitLabel: "Review",
    timeZone,
    renderFields: () => [
      renderField("Device IDs", { name: "devices", value: deviceId }, "Separated by commas."),
      renderField("Home IDs", { name: "homes", value: homeId }, "Every device of these homes."),
      renderSelect("Kind", "kind", [
        ["exemption", "Exemption (the utility's decision)"],
        ["opt_out", "Opt-out (the customer's choice)"],
      ]),
      renderField("Reason", { ...TEXT_INPUT, name: "reason", required: true }),
      renderField(`Until (${timeZone.id})`, { ...TIME_INPUT, name: "until" }, "Blank: no end."),
    ],
    onSubmit: async (values) => {
      const until = values.getText("until");
      /** @param {string} name @param {string | undefined} initialId may itself contain a comma */
      const getIds = (name, initialId) =>
        initialId && values.getText(name) === initialId ? [initialId] : values.getList(name);
      /** @type {Api.ExemptionRequest} */
      const request = {
        kind: values.getText("kind") === "opt_out" ? "opt_out" : "exemption",
        device_ids: getIds("devices", deviceId),
        home_ids: getIds("homes", homeId),
        reason: values.getText("reason"),
        until: until && timeZone.parseLocal(until),
      };
      if (!request.device_ids?.length && !request.home_ids?.length) {
        throw new Error("Give at least one device ID or home ID.");
      }
      if (!request.reason) {
        throw new Error("Give a reason.");
      }
      return {
        title: "Exempt from curtailment?",
        renderDetails: () => [
          html.p("A device that is curtailed now is released as soon as its region has the exemption."),
          renderProperties([
            ["Kind", formatConstant(request.kind ?? "")],
            ["Devices", request.device_ids?.join(", ")],
            ["Homes", request.home_ids?.join(", ")],
            ["Reason", request.reason],
            ["Until", request.until ? timeZone.formatDateTime(request.until) : "No end"],
          ]),
        ],
        confirmLabel: "Exempt",
        subject: "Exemption",
        isStop: true,
        intent: formId + JSON.stringify(request),
        createRequest: () => ({ method: "POST", path: "v1/exemptions", body: request }),
      };
    },
  });
}

/**
 * @param {Context} context
 * @param {Api.Exemption} exemption
 */
export function openRemovalDialog(context, exemption) {
  const path = encodePath`v1/exemptions/${exemption.exemption_id}`;
  const subjectCount = (exemption.home_count ?? 0) + (exemption.device_count ?? 0);
  openChangeDialog(context, {
    title: `Remove ${exemption.exemption_id}?`,
    renderDetails: () => [
      html.p(
        `Its devices${context.isCenter ? "" : ` in ${context.session.site}`} can then be curtailed again, also by an event that is running now, `,
        "unless another exemption or opt-out covers them.",
        !context.isCenter && " Its devices in other regions stay covered.",
      ),
      subjectCount > 1 &&
        renderCallout(
          "warning",
          `This removes it for all ${formatNumber(subjectCount)} homes and devices that it names.`,
        ),
      renderProperties([
        ["Kind", formatConstant(exemption.kind)],
        ["Covers", formatCoverage(exemption)],
        ["Reason", exemption.reason],
      ]),
    ],
    confirmLabel: "Remove",
    subject: `Removal of ${exemption.exemption_id}`,
    createRequest: () => ({ method: "DELETE", path }),
  });
}

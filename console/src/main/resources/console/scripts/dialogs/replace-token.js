/** @file Asks for another token when the sign-in ends under an open dialog, which then keeps its input. */

import { ApiClient } from "../core/api.js";
import { readGrant, saveGrant } from "../core/credentials.js";
import { html } from "../core/dom.js";
import { renderTokenField } from "../views/forms.js";
import { openFormDialog } from "./dialog.js";

/** @import { Context } from "../core/context.js" */

/** @type {{ dialog: HTMLDialogElement, refusedToken: string | undefined } | undefined} */
let prompt;

/**
 * @param {Context} context
 * @param {string} reason why the node refuses the present token
 * @param {() => void} signOut
 */
export function openTokenDialog(context, reason, signOut) {
  if (prompt?.dialog.open) {
    return;
  }
  const dialog = openFormDialog(context, {
    title: "Your sign-in has ended",
    submitLabel: "Continue",
    onBack: signOut,
    renderFields: () => [
      html.fieldset(html.p(reason)),
      renderTokenField("With a local token, you return to your dialog. Back signs you out."),
    ],
    onSubmit: async (values) => {
      const token = values.getText("token") ?? "";
      /** @type {Api.Session} */
      const session = await new ApiClient(
        () => token,
        () => {},
      ).readJson("v1/session");
      if (!session.permissions.includes("read_events")) {
        throw new Error(`The role ${session.principal.role} cannot use the console. Enter an operator's token.`);
      }
      saveGrant({ token });
      context.refreshData(true);
      return undefined;
    },
  });
  dialog.className = "opaque";
  prompt = { dialog, refusedToken: readGrant()?.token };
}

/** Closes the dialog if a late renewal has replaced the token. */
export function closeObsoleteTokenDialog() {
  if (prompt?.dialog.open && prompt.refusedToken !== readGrant()?.token) {
    prompt.dialog.close("submitted");
  }
}

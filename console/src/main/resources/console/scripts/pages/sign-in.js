/** @file The form that asks for a bearer token. */

import { html } from "../core/dom.js";
import { renderCallout } from "../views/components.js";
import { renderField, renderForm } from "../views/forms.js";

/**
 * @param {(token: string) => void} signIn
 * @param {string} [errorText]
 */
export function renderSignIn(signIn, errorText) {
  return html.main(
    { class: "sign-in" },
    renderForm("panel stack", (values) => signIn(values.getText("token") ?? ""), [
      html.h1({ class: "brand" }, html.img({ src: "console/icon.svg", alt: "" }), "Gridshed"),
      renderField(
        "Token",
        { type: "password", name: "token", required: true, autofocus: true, pattern: "\\s*[!-~]+\\s*" },
        "The same token works at the center and in every region. It is kept until you close this tab.",
      ),
      errorText && renderCallout("critical", errorText),
      html.button({ class: "primary" }, "Sign in"),
      html.p({ class: "muted" }, "An administrator issues tokens with ", html.code("gridshed token create"), "."),
    ]),
  );
}

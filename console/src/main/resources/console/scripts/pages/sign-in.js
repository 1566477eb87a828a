/** @file The form that asks for a bearer token, or starts single sign-on. */

import { html } from "../core/dom.js";
import { renderButton, renderCallout } from "../views/components.js";
import { renderField, renderForm } from "../views/forms.js";

/**
 * @param {(token: string) => void} signIn
 * @param {(() => void) | undefined} startSignOn
 * @param {string} [errorText]
 */
export function renderSignIn(signIn, startSignOn, errorText) {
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
      startSignOn && renderButton("Use single sign-on", startSignOn),
      html.p({ class: "muted" }, "An administrator issues tokens with ", html.code("gridshed token create"), "."),
    ]),
  );
}

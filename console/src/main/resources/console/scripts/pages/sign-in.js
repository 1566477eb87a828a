/** @file The form that asks for a bearer token, or starts single sign-on. */

import { html } from "../core/dom.js";
import { renderButton, renderCallout } from "../views/components.js";
import { renderForm, renderTokenField } from "../views/forms.js";

/**
 * @param {string} site
 * @param {(token: string) => void} signIn
 * @param {(() => void) | undefined} startSignOn
 * @param {string} [errorText]
 */
export function renderSignIn(site, signIn, startSignOn, errorText) {
  return html.main(
    { class: "sign-in" },
    renderForm("panel stack", (values) => signIn(values.getText("token") ?? ""), [
      html.h1(
        { class: "brand" },
        html.img({ src: "console/icon.svg", alt: "" }),
        "Gridshed ",
        html.span({ class: site === "center" ? "site" : "site local" }, site),
      ),
      renderTokenField("The same token works at the center and in every region. It is kept until you close this tab."),
      errorText && renderCallout("critical", errorText),
      html.button({ class: "primary" }, "Sign in"),
      startSignOn && renderButton("Use single sign-on", startSignOn),
      html.p({ class: "muted" }, "An administrator issues tokens with ", html.code("gridshed token create"), "."),
    ]),
  );
}

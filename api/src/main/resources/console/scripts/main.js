/** @file Signs in, opens the page that the address names, and refreshes it. */

import { ApiClient } from "./core/api.js";
import { Context } from "./core/context.js";
import { html, patchChildren } from "./core/dom.js";
import { parseAddress } from "./core/navigation.js";
import { openCancelAllDialog } from "./dialogs/cancel-events.js";
import { createAuditPage } from "./pages/audit.js";
import { createDevicePage } from "./pages/device.js";
import { createEventPage } from "./pages/event.js";
import { createEventsPage } from "./pages/events.js";
import { createExemptionsPage } from "./pages/exemptions.js";
import { createNewEventPage } from "./pages/new-event.js";
import { createOverviewPage } from "./pages/overview.js";
import { createProofPage } from "./pages/proof.js";
import { createResultPage } from "./pages/result.js";
import { createResultsPage } from "./pages/results.js";
import { renderSignIn } from "./pages/sign-in.js";
import { renderShell, summarizeState } from "./views/shell.js";

/** @import { Page } from "./core/context.js" */

/** @typedef {Record<string, (context: Context, parameters: URLSearchParams) => Page>} PageFactories */

const TOKEN_KEY = "gridshed.token";
const SIGN_OUT_REASON_KEY = "gridshed.sign-out-reason";
const TICK_INTERVAL_MILLIS = 1000;

/** @type {PageFactories} */
const REGION_PAGES = {
  overview: createOverviewPage,
  events: createEventsPage,
  event: createEventPage,
  device: createDevicePage,
  exemptions: createExemptionsPage,
  audit: createAuditPage,
};

/** @type {PageFactories} */
const CENTER_PAGES = {
  ...REGION_PAGES,
  "new-event": createNewEventPage,
  results: createResultsPage,
  result: createResultPage,
  proof: createProofPage,
};

const root = document.body.appendChild(html.div());

/** @param {string} [errorText] */
function showSignIn(errorText) {
  patchChildren(root, renderSignIn(signIn, errorText));
}

/** @param {string} token */
async function signIn(token) {
  /** @type {Api.Session} */
  let session;
  try {
    session = await new ApiClient(token, () => sessionStorage.removeItem(TOKEN_KEY)).readJson("v1/session");
  } catch (error) {
    showSignIn(/** @type {Error} */ (error).message);
    return;
  }
  // A form that is submitted twice must start one console.
  if (!root.querySelector("header")) {
    sessionStorage.setItem(TOKEN_KEY, token);
    startConsole(new ApiClient(token, (error) => signOut(error.message)), session);
  }
}

/**
 * Reloads the document, so that no data and no timer of the session remains.
 *
 * @param {string} reason
 */
function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

/**
 * @param {ApiClient} api
 * @param {Api.Session} session
 */
function startConsole(api, session) {
  const context = new Context(api, session, renderConsole);
  const pages = new Map(Object.entries(context.isCenter ? CENTER_PAGES : REGION_PAGES));

  function renderConsole() {
    patchChildren(
      root,
      renderShell(context, parseAddress(location.hash).pageName, () => signOut("")),
    );
    document.title = `${summarizeState(context).headline} · ${context.page?.title} · Gridshed ${session.site}`;
  }

  function runTick() {
    context.refreshData();
    renderConsole();
  }

  function openPage() {
    const { pageName, parameters } = parseAddress(location.hash);
    context.page = (pages.get(pageName) ?? createOverviewPage)(context, parameters);
    runTick();
    root.querySelector("main")?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }

  addEventListener("keydown", (event) => {
    if (event.altKey && event.key.toLowerCase() === "s" && !event.repeat && context.hasRole("dispatcher")) {
      event.preventDefault();
      openCancelAllDialog(context);
    }
  });
  addEventListener("hashchange", openPage);
  document.addEventListener("visibilitychange", runTick);
  setInterval(runTick, TICK_INTERVAL_MILLIS);
  openPage();
}

const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (storedToken) {
  signIn(storedToken);
} else {
  showSignIn(sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? undefined);
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
}

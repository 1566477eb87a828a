/** @file Signs in, opens the page that the address names, and refreshes it. */

import { ApiClient } from "./core/api.js";
import { Context } from "./core/context.js";
import {
  endSignIn,
  fetchIsSignOnEnabled,
  finishSignOn,
  getToken,
  readGrant,
  saveGrant,
  startSignOn,
} from "./core/credentials.js";
import { html, patchChildren } from "./core/dom.js";
import { parseAddress } from "./core/navigation.js";
import { openCancelAllDialog } from "./dialogs/cancel-events.js";
import { closeObsoleteTokenDialog, openTokenDialog } from "./dialogs/replace-token.js";
import { createAuditPage } from "./pages/audit.js";
import { createDevicePage } from "./pages/device.js";
import { createDevicesPage } from "./pages/devices.js";
import { createEventPage } from "./pages/event.js";
import { createEventsPage } from "./pages/events.js";
import { createExemptionsPage } from "./pages/exemptions.js";
import { createFaultyMetersPage } from "./pages/faulty-meters.js";
import { createForecastPage } from "./pages/forecast.js";
import { createHomePage } from "./pages/home.js";
import { createNewEventPage } from "./pages/new-event.js";
import { createOverviewPage } from "./pages/overview.js";
import { createProofPage } from "./pages/proof.js";
import { createResultPage } from "./pages/result.js";
import { createResultsPage } from "./pages/results.js";
import { renderSignIn } from "./pages/sign-in.js";
import { renderPageHeader } from "./views/components.js";
import { renderShell, summarizeState } from "./views/shell.js";

/** @import { Page } from "./core/context.js" */

const SIGN_OUT_REASON_KEY = "gridshed.sign-out-reason";
const TICK_INTERVAL_MILLIS = 1000;

/** @type {Record<string, (context: Context, parameters: URLSearchParams) => Page>} */
const PAGE_FACTORIES = {
  overview: createOverviewPage,
  events: createEventsPage,
  event: createEventPage,
  forecast: createForecastPage,
  devices: createDevicesPage,
  device: createDevicePage,
  home: createHomePage,
  "faulty-meters": createFaultyMetersPage,
  exemptions: createExemptionsPage,
  audit: createAuditPage,
  "new-event": createNewEventPage,
  results: createResultsPage,
  result: createResultPage,
  proof: createProofPage,
};

/** @type {Map<string, string[]>} the identifiers that a page's address must have */
const REQUIRED_PARAMETERS = new Map([
  ["event", ["event"]],
  ["device", ["device"]],
  ["home", ["home"]],
  ["result", ["event"]],
  ["proof", ["event", "device"]],
]);

const site = document.querySelector("meta[name=site]")?.getAttribute("content") ?? "";
const root = document.body.appendChild(html.div());
let isSigningOut = false;

/** @type {Promise<boolean> | undefined} */
let signOnCheck;
let isSignOnEnabled = false;

/** @param {string} [errorText] */
async function showSignIn(errorText) {
  /** @param {string} token */
  const submitToken = (token) => {
    saveGrant({ token });
    signIn();
  };
  const signOn = () => startSignOn().catch((error) => showSignIn(error.message));
  const renderForm = () =>
    patchChildren(root, renderSignIn(site, submitToken, isSignOnEnabled ? signOn : undefined, errorText));
  document.title = `Sign in · Gridshed ${site}`;
  renderForm();
  // A region's node has no single sign-on.
  signOnCheck ??= site === "center" ? fetchIsSignOnEnabled() : Promise.resolve(false);
  isSignOnEnabled = await signOnCheck;
  if (!root.querySelector("header")) {
    renderForm();
  }
}

async function signIn() {
  /** @type {Api.Session} */
  let session;
  try {
    session = await new ApiClient(getToken, () => saveGrant(null)).readJson("v1/session");
  } catch (error) {
    showSignIn(/** @type {Error} */ (error).message);
    return;
  }
  if (!session.permissions.includes("read_events")) {
    saveGrant(null);
    showSignIn(`The role ${session.principal.role} cannot use the console. Sign in with an operator's token.`);
    return;
  }
  // A form that is submitted twice must start one console.
  if (!root.querySelector("header")) {
    startConsole(session);
  }
}

/**
 * Reloads the document, so that no data and no timer of the session remains.
 *
 * @param {string} reason
 */
function signOut(reason) {
  if (isSigningOut) {
    return;
  }
  saveGrant(null);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

/** Ends the sign-in at the user's request. A reload would abort that request, so it comes last. */
async function signOutUser() {
  isSigningOut = true;
  root.toggleAttribute("hidden", true);
  const reason = await endSignIn().then(
    () => "",
    (error) => `You are signed out here, but the center has not ended the sign-in. ${error.message}`,
  );
  isSigningOut = false;
  // It holds the draft of a new event.
  history.replaceState(null, "");
  signOut(reason);
}

/** @param {Api.Session} session */
function startConsole(session) {
  const api = new ApiClient(getToken, ({ message }) =>
    context.openDialogs.size > 0 && readGrant()
      ? openTokenDialog(context, message, () => signOut(message))
      : signOut(message),
  );
  /** @type {Context} */
  const context = new Context(api, session, renderConsole);
  const pages = new Map(Object.entries(PAGE_FACTORIES));

  function renderConsole() {
    patchChildren(root, renderShell(context, parseAddress(location.hash).pageName, signOutUser));
    for (const { renderDialog } of context.openDialogs) {
      renderDialog();
    }
    document.title = `${summarizeState(context).headline} · ${context.page?.title} · Gridshed ${session.site}`;
  }

  function runTick() {
    closeObsoleteTokenDialog();
    context.refreshData();
    renderConsole();
  }

  function openPage() {
    const { pageName, parameters } = parseAddress(location.hash);
    // A browser removes the segments "." and ".." from a path.
    const missingName = REQUIRED_PARAMETERS.get(pageName)?.find((name) => /^\.{0,2}$/.test(parameters.get(name) ?? ""));
    if (!context.canOpenPage(pageName)) {
      const { role } = context.session.principal;
      context.page = createUnavailablePage(`The console of ${session.site} has no such page for the role ${role}.`);
    } else if (missingName) {
      context.page = createUnavailablePage(`The address names no ${missingName}. Choose one from its section above.`);
    } else {
      context.page = (pages.get(pageName) ?? createOverviewPage)(context, parameters);
    }
    runTick();
    root.querySelector("main")?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }

  addEventListener("keydown", (event) => {
    // The key is another character with the Option key of macOS, and in layouts without Latin letters.
    const isLetterS = /^[a-z]$/i.test(event.key) ? event.key.toLowerCase() === "s" : event.code === "KeyS";
    // Windows reports AltGr, which types characters, as Ctrl+Alt.
    if (event.altKey && !event.ctrlKey && isLetterS && !event.repeat && context.hasPermission("dispatch_events")) {
      event.preventDefault();
      openCancelAllDialog(context);
    }
  });
  addEventListener("hashchange", openPage);
  document.addEventListener("visibilitychange", runTick);
  setInterval(runTick, TICK_INTERVAL_MILLIS);
  openPage();
}

/**
 * @param {string} reason
 * @returns {Page}
 */
function createUnavailablePage(reason) {
  const title = "Page not available";
  return { title, renderPage: () => renderPageHeader(title, reason) };
}

await finishSignOn().catch((error) => sessionStorage.setItem(SIGN_OUT_REASON_KEY, error.message));
if (readGrant()) {
  signIn();
} else {
  showSignIn(sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? undefined);
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
}

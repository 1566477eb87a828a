/** @file The frame around every page: navigation, the overall verdict, the stop button, alerts and the notice. */

import { html } from "../core/dom.js";
import { createAddress, openAddress } from "../core/navigation.js";
import { openCancelAllDialog } from "../dialogs/cancel-events.js";
import { assessEvent } from "../model/verdict.js";
import { renderAlerts, renderOutstandingRequests, renderSiteLinks } from "./alerts.js";
import { renderBadge, renderButton } from "./components.js";

/** @import { Context, Tone } from "../core/context.js" */

/** @type {Tone[]} */
const TONES_BY_SEVERITY = ["critical", "warning", "good", "neutral"];

const SECTIONS = [
  { label: "Overview", pageNames: ["overview"] },
  { label: "Events", pageNames: ["events", "event", "new-event"] },
  { label: "Forecast", pageNames: ["forecast"] },
  { label: "Devices", pageNames: ["devices", "device", "home", "faulty-meters"] },
  { label: "Exemptions", pageNames: ["exemptions"] },
  { label: "Results", pageNames: ["results", "result", "proof"] },
  { label: "Audit log", pageNames: ["audit"] },
];

/**
 * Returns the most severe verdict of all live events.
 *
 * @param {Context} context
 * @returns {{ tone: Tone, headline: string }}
 */
export function summarizeState(context) {
  const { monitor } = context;
  if (monitor.isStale()) {
    return { tone: "critical", headline: "No current data" };
  }
  const nowMillis = context.getNowMillis();
  const verdicts = monitor.listLiveEvents().flatMap((resource) => {
    if (resource.value) {
      const verdict = assessEvent(resource.value, resource.isStale(), nowMillis);
      return verdict.isFinished ? [] : verdict;
    }
    /** @type {{ tone: Tone, headline: string }} */
    const absent = { tone: resource.error ? "critical" : "warning", headline: "No current data" };
    return absent;
  });
  verdicts.sort((first, second) => TONES_BY_SEVERITY.indexOf(first.tone) - TONES_BY_SEVERITY.indexOf(second.tone));
  const unfinishedEvents = monitor.unfinishedEvents.value;
  const isIdle = unfinishedEvents?.every((event) => !["active", "restoring"].includes(event.state));
  const [worst] = verdicts;
  if (isIdle && monitor.hasUnconfirmedReleases() && (worst?.tone ?? "neutral") === "neutral") {
    return { tone: "warning", headline: "Releases unconfirmed" };
  }
  return worst && worst.tone !== "neutral"
    ? worst
    : { tone: "neutral", headline: unfinishedEvents ? (isIdle ? "No event running" : "Restoring") : "Loading…" };
}

/**
 * @param {Context} context
 * @param {string} pageName
 * @param {() => void} signOut
 */
export function renderShell(context, pageName, signOut) {
  const { session, notice } = context;
  const nowMillis = context.getNowMillis();
  const summary = summarizeState(context);
  const dismissNotice = () => {
    context.notice = undefined;
    context.renderConsole();
  };
  return [
    html.header(
      html.div(
        { class: "top-bar" },
        html.span({ class: "brand" }, html.img({ src: "console/icon.svg", alt: "" }), "Gridshed"),
        html.span({ class: context.isCenter ? "site" : "site local", title: session.node_id }, session.site),
        renderNavigation(context, pageName),
        html.span({ role: "status" }, renderBadge(summary.tone, summary.headline)),
        html.span({ class: "clock" }, context.timeZone.formatTime(nowMillis, nowMillis)),
        html.span(
          { class: "user muted", title: session.principal.name },
          `${session.principal.name} `,
          html.br(),
          session.principal.role,
        ),
        renderButton("Sign out", signOut, "small"),
        context.hasPermission("dispatch_events") &&
          html.button(
            {
              type: "button",
              class: "danger",
              "aria-keyshortcuts": "Alt+S",
              onclick: () => openCancelAllDialog(context),
            },
            "Stop all…",
          ),
      ),
      !context.isCenter &&
        html.div(
          { class: "alert neutral" },
          html.p(
            html.strong(`Local control of ${session.site}`),
            " Figures and actions cover this region only. The center merges your actions when it can reach the region.",
          ),
          renderSiteLinks("center", session.center_urls),
        ),
      renderAlerts(context),
      renderOutstandingRequests(context),
      html.div(
        { role: "status", class: "notice" },
        notice &&
          nowMillis < notice.expiryMillis &&
          html.div(
            { class: `alert ${notice.tone}` },
            html.p(notice.text),
            renderButton("Dismiss", dismissNotice, "small"),
          ),
      ),
    ),
    html.main({ class: "stack", tabindex: -1, "data-key": location.hash }, context.page?.renderPage()),
  ];
}

/**
 * @param {Context} context
 * @param {string} pageName
 */
function renderNavigation(context, pageName) {
  return html.nav(
    { "aria-label": "Sections" },
    SECTIONS.filter((section) => context.canOpenPage(section.pageNames[0] ?? "")).map(({ label, pageNames }) =>
      html.a(
        {
          href: createAddress(pageNames[0] ?? ""),
          "aria-current": pageNames.includes(pageName) && "page",
          // A link to the present address would not load its page again.
          onclick: location.hash === createAddress(pageNames[0] ?? "") && (() => openAddress(location.hash)),
        },
        label,
      ),
    ),
  );
}

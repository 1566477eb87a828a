/** @file What every page and dialog shares: the session, the API client, the live state and the current notice. */

import { Monitor } from "../model/monitor.js";
import { SubmissionRegistry } from "../model/submission-registry.js";
import { LIVE_INTERVAL_MILLIS, Resource, SLOW_INTERVAL_MILLIS } from "./resource.js";
import { TimeZone } from "./time-zone.js";

/** @import { Submission } from "../model/submission.js" */
/** @import { ApiClient } from "./api.js" */
/** @import { Child } from "./dom.js" */

/** @typedef {"good" | "neutral" | "warning" | "critical"} Tone */
/** @typedef {Api.Session["permissions"][number]} Permission */
/** @typedef {{ refreshValue(isForced?: boolean): unknown }} Refreshable */

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {() => Child} renderPage called every second and after each change
 * @property {Refreshable[]} [resources] refreshed while the page is open
 */

const SUCCESS_NOTICE_MILLIS = 15_000;
/** @type {Map<string, Permission>} the other pages need only what every role with a console has */
const PAGE_PERMISSIONS = new Map([
  ["new-event", "preview_events"],
  ["forecast", "preview_events"],
  ["exemptions", "read_exemptions"],
  ["proof", "read_readings"],
  ["audit", "read_audit_log"],
]);
const CENTER_PAGE_NAMES = ["new-event", "forecast", "results", "result", "proof", "faulty-meters"];

export class Context {
  /** @type {{ tone: Tone, text: string, expiryMillis: number, updater?: Refreshable } | undefined} */
  notice;
  /** @type {Set<{ fileName: string, report: Api.ExemptionImportReport }>} shown until they are dismissed */
  importWarnings = new Set();
  /** @type {Page | undefined} */
  page;
  /** @type {Set<{ renderDialog(): void, resource?: Refreshable, getSubmission?: () => Submission | undefined }>} */
  openDialogs = new Set();
  #clockOffsetMillis = 0;
  #clock;
  #timeZones;

  /**
   * @param {ApiClient} api
   * @param {Api.Session} session
   * @param {() => void} renderConsole
   */
  constructor(api, session, renderConsole) {
    this.api = api;
    this.session = session;
    this.renderConsole = renderConsole;
    this.isCenter = session.site === "center";
    this.#setClock(session);
    this.#clock = this.createResource(
      async () => this.#setClock(await api.readJson("v1/session")),
      SLOW_INTERVAL_MILLIS,
    );
    this.#timeZones = new Map(
      session.regions.flatMap(({ region, time_zone: zone, cells = [] }) =>
        [region, ...cells.map(({ cell }) => cell)].map((name) => [name, new TimeZone(zone)]),
      ),
    );
    /** The zone of times that concern no single region. */
    this.timeZone = this.getTimeZone(this.isCenter ? (session.regions[0]?.region ?? "") : session.site);
    this.monitor = new Monitor(api, () => this.getNowMillis(), renderConsole);
    /** @type {Resource<Api.ApprovalPage> | undefined} */
    this.approvals = this.isCenter
      ? this.createResource(() => api.readJson("v1/approvals?limit=1000"), LIVE_INTERVAL_MILLIS)
      : undefined;
    /** @type {SubmissionRegistry} */
    this.submissions = new SubmissionRegistry(this);
  }

  /** @param {Api.Session} session */
  #setClock(session) {
    // The identity provider can change the role at each renewal.
    this.session = session;
    this.#clockOffsetMillis = Date.parse(session.time) - Date.now();
  }

  /** Returns the node's time, whatever the offset of this computer's clock. */
  getNowMillis() {
    return Date.now() + this.#clockOffsetMillis;
  }

  /** @param {string} region or one of its cells */
  getTimeZone(region) {
    return this.#timeZones.get(region) ?? new TimeZone("UTC");
  }

  /**
   * Returns the zone of an event's first region.
   *
   * @param {Api.EventSummary} event
   */
  getEventTimeZone(event) {
    const region = this.session.regions.find((candidate) => candidate.region in event.shares_mw);
    return region ? this.getTimeZone(region.region) : this.timeZone;
  }

  /** @param {Permission} permission */
  hasPermission(permission) {
    return this.session.permissions.includes(permission);
  }

  /** @param {string} pageName */
  canOpenPage(pageName) {
    return (
      (this.isCenter || !CENTER_PAGE_NAMES.includes(pageName)) &&
      this.hasPermission(PAGE_PERMISSIONS.get(pageName) ?? "read_events")
    );
  }

  /**
   * @template T
   * @param {(previous: T | undefined) => Promise<T>} fetchValue
   * @param {number} [intervalMillis] by default the value is loaded once
   */
  createResource(fetchValue, intervalMillis = Infinity) {
    return new Resource(fetchValue, intervalMillis, this.renderConsole);
  }

  /** Reloads the live state and the page's data: all of it if `isForced`, otherwise what is due. */
  refreshData(isForced = false) {
    this.#clock.refreshValue(isForced);
    this.monitor.refreshState(isForced);
    this.approvals?.refreshValue(isForced);
    this.notice?.updater?.refreshValue();
    this.submissions.refreshOutcomes();
    for (const { resource } of this.openDialogs) {
      resource?.refreshValue();
    }
    for (const resource of this.page?.resources ?? []) {
      resource.refreshValue(isForced);
    }
  }

  /**
   * Shows the outcome of an action until it is dismissed or replaced. A success also expires.
   *
   * @param {Tone} tone
   * @param {string} text
   * @param {Refreshable} [updater] refreshed while the notice is shown
   */
  showNotice(tone, text, updater) {
    const nowMillis = this.getNowMillis();
    const expiryMillis = tone === "good" ? nowMillis + SUCCESS_NOTICE_MILLIS : Infinity;
    this.notice = { tone, expiryMillis, updater, text: `${this.timeZone.formatTime(nowMillis, nowMillis)} · ${text}` };
    this.renderConsole();
  }
}

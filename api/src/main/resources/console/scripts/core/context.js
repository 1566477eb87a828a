/** @file What every page and dialog shares: the session, the API client, the live state and the current notice. */

import { Monitor } from "../model/monitor.js";
import { Resource } from "./resource.js";
import { TimeZone } from "./time-zone.js";

/** @import { ApiClient } from "./api.js" */
/** @import { Child } from "./dom.js" */

/** @typedef {"good" | "neutral" | "warning" | "critical"} Tone */

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {() => Child} renderPage called every second and after each change
 * @property {{ refreshValue(isForced?: boolean): unknown }[]} [resources] refreshed while the page is open
 */

const SUCCESS_NOTICE_MILLIS = 15_000;
const ROLES = ["viewer", "dispatcher", "administrator"];

export class Context {
  /** @type {{ tone: Tone, text: string, expiryMillis: number } | undefined} */
  notice;
  /** @type {Page | undefined} */
  page;
  #clockOffsetMillis;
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
    this.#clockOffsetMillis = Date.parse(session.time) - Date.now();
    this.#timeZones = new Map(session.regions.map((region) => [region.region, new TimeZone(region.time_zone)]));
    /** The zone of times that concern no single region. */
    this.timeZone = this.getTimeZone(this.isCenter ? (session.regions[0]?.region ?? "") : session.site);
    this.monitor = new Monitor(api, renderConsole);
  }

  /** Returns the node's time, whatever the offset of this computer's clock. */
  getNowMillis() {
    return Date.now() + this.#clockOffsetMillis;
  }

  /** @param {string} region */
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

  /** @param {Api.Principal["role"]} role */
  hasRole(role) {
    return ROLES.indexOf(this.session.principal.role) >= ROLES.indexOf(role);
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
    this.monitor.refreshState(isForced);
    for (const resource of this.page?.resources ?? []) {
      resource.refreshValue(isForced);
    }
  }

  /**
   * Shows the outcome of an action until it is dismissed or replaced. A success also expires.
   *
   * @param {Tone} tone
   * @param {string} text
   */
  showNotice(tone, text) {
    const nowMillis = this.getNowMillis();
    const expiryMillis = tone === "good" ? nowMillis + SUCCESS_NOTICE_MILLIS : Infinity;
    this.notice = { tone, expiryMillis, text: `${this.timeZone.formatTime(nowMillis, nowMillis)} · ${text}` };
    this.renderConsole();
  }
}

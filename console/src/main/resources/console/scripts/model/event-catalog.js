/** @file The names and dates of events, from the center's list. An event's status would wait for its regions. */

import { encodePath } from "../core/api.js";

/** @import { ApiClient } from "../core/api.js" */

export class EventCatalog {
  #api;
  /** @type {Map<string, Api.EventSummary>} */
  #events = new Map();

  /** @param {ApiClient} api */
  constructor(api) {
    this.#api = api;
  }

  /** @param {string} eventId */
  findEvent(eventId) {
    return this.#events.get(eventId);
  }

  /**
   * Reads the list, newest first, until it has each of `eventIds` or ends.
   *
   * @param {string[]} eventIds
   */
  async loadEvents(eventIds) {
    /** @type {string | undefined} */
    let path = "v1/events?limit=1000";
    while (path && eventIds.some((eventId) => !this.#events.has(eventId))) {
      /** @type {Api.EventSummaryPage} */
      const page = await this.#api.readJson(path);
      for (const event of page.items) {
        this.#events.set(event.event_id, event);
      }
      path = page.next_cursor && encodePath`v1/events?limit=1000&cursor=${page.next_cursor}`;
    }
  }
}

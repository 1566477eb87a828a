/** @file One page of a list of the API, with buttons to its neighbors. */

import { encodePath } from "../core/api.js";
import { html } from "../core/dom.js";
import { SLOW_INTERVAL_MILLIS } from "../core/resource.js";
import { renderButton, renderResource } from "./components.js";

/** @import { Context } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { Resource } from "../core/resource.js" */

/** @template T */
export class PagedList {
  #context;
  #path;
  #intervalMillis;
  #loadRelated;
  /** @type {string[]} */
  #cursors = [];
  /** @type {Resource<{ items: T[], next_cursor?: string }>} */
  #page;

  /**
   * @param {Context} context
   * @param {string} path has a query, with at least `limit`
   * @param {number} [intervalMillis] `Infinity` for a search, which may scan millions of records
   * @param {(items: T[]) => Promise<void>} [loadRelated] completes before a page is shown
   */
  constructor(context, path, intervalMillis = SLOW_INTERVAL_MILLIS, loadRelated = async () => {}) {
    this.#loadRelated = loadRelated;
    this.#intervalMillis = intervalMillis;
    this.#context = context;
    this.#path = path;
    this.#page = this.#createPage();
  }

  /** @param {boolean} [isForced] */
  refreshValue(isForced) {
    return this.#page.refreshValue(isForced);
  }

  /** @param {(items: T[]) => Child} renderItems */
  renderList(renderItems) {
    const nextCursor = this.#page.value?.next_cursor;
    return [
      renderResource(this.#page, (page) => renderItems(page.items)),
      html.div(
        { class: "panel-footer" },
        this.#cursors.length > 0 && renderButton("Previous page", () => this.#openPage(this.#cursors.slice(0, -1))),
        nextCursor && renderButton("Next page", () => this.#openPage([...this.#cursors, nextCursor])),
      ),
    ];
  }

  /** @param {string[]} cursors */
  #openPage(cursors) {
    this.#cursors = cursors;
    this.#page = this.#createPage();
    this.refreshValue();
  }

  /** @returns {Resource<{ items: T[], next_cursor?: string }>} */
  #createPage() {
    const cursor = this.#cursors.at(-1);
    const path = this.#path + (cursor === undefined ? "" : encodePath`&cursor=${cursor}`);
    return this.#context.createResource(async () => {
      const page = await this.#context.api.readJson(path);
      await this.#loadRelated(page.items);
      return page;
    }, this.#intervalMillis);
  }
}

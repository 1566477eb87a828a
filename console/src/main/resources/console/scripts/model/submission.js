/** @file One change under one idempotency key, with a notice that follows it until its outcome is final. */

import { ApiError, encodePath } from "../core/api.js";
import { localizeMessage } from "../core/api-messages.js";
import { LIVE_INTERVAL_MILLIS } from "../core/resource.js";
import { formatRegions } from "./cells.js";

/** @import { ApiRequest } from "../core/api.js" */
/** @import { Context, Refreshable } from "../core/context.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

/** Covers the difference between the clocks of a site's nodes. */
const CLOCK_MARGIN_MILLIS = 60_000;

/** @param {Context} context */
export function getAuditPath(context) {
  return context.isCenter
    ? "v1/audit?newest_first=true"
    : `v1/local-actions?newest_first=true&cell=${context.session.site}`;
}

export class Submission {
  /** @type {Api.OperationResponse | undefined} */
  response;
  /** @type {ApiError | undefined} */
  error;
  /** Whether an attempt may have committed without an answer. */
  isUnknown = false;
  /** The value of `performance.now()` when `response` arrived. */
  responseMillis = Infinity;
  /** The attempts of the operator that await an answer. */
  #sendingCount = 0;
  /** The newest audit entry that is known not to follow one of this request. */
  #searchedSequence = 0;
  #context;
  #timeZone;

  /**
   * @param {Context} context
   * @param {ApiRequest} request
   * @param {string} subject names the change in its outcome
   * @param {TimeZone} timeZone of the times in an error message
   * @param {{ key: string, sentMillis: number }} [attempt] an unanswered attempt from before a reload
   */
  constructor(context, request, subject, timeZone, attempt) {
    this.key = attempt?.key ?? crypto.randomUUID();
    this.sentMillis = attempt?.sentMillis ?? context.getNowMillis();
    this.isUnknown = attempt !== undefined;
    this.request = request;
    this.#context = context;
    this.subject = subject;
    this.#timeZone = timeZone;
    /** @type {Refreshable} */
    this.updater = context.createResource(() => this.#updateNotice(), LIVE_INTERVAL_MILLIS);
  }

  /** Sends or repeats the request, and shows its outcome as the notice. */
  async sendRequest() {
    const { submissions } = this.#context;
    this.#sendingCount++;
    submissions.followSubmission(this);
    submissions.saveSubmissions();
    await this.#sendAttempt();
    this.#sendingCount--;
    submissions.saveSubmissions();
    this.#showNotice();
  }

  isSending() {
    return this.#sendingCount > 0;
  }

  isOutstanding() {
    return !this.response && (this.isSending() || this.isUnknown);
  }

  describeOutcome() {
    if (!this.response) {
      const detail = localizeMessage(this.error?.message ?? "", this.#timeZone);
      return this.isUnknown
        ? `${this.subject}: outcome unknown. It may have taken effect, and a retry is safe. ${detail}`
        : `${this.subject} did not take effect. ${detail}`;
    }
    const { response } = this;
    if (response.stopped_event_state) {
      const cause = response.stopped_event_state === "cancelled" ? "been cancelled" : "ended";
      return `${this.subject}: accepted earlier, but ${response.event?.event_id} has since ${cause}.`;
    }
    /** @type {[string, string[], (string[] | undefined)?][]} */
    const groups = [
      ["In effect in", response.effective_regions],
      ["Pending in", response.pending_regions, response.pending_cells],
      ["Left out:", response.refused_regions, response.refused_cells],
    ];
    const sentences = groups
      .filter(([, regions]) => regions.length > 0)
      .map(([label, regions, cells]) => `${label} ${formatRegions(regions, cells)}.`);
    // The detail of a pending outcome repeats the regions.
    const detail =
      response.pending_regions.length > 0
        ? "Delivery continues."
        : localizeMessage(response.detail ?? "", this.#timeZone);
    const hardEnd =
      response.event?.state === "cancelled" && `Hard end ${this.#timeZone.formatDateTime(response.event.hard_end)}.`;
    return [`${this.subject}: ${response.outcome}.`, ...sentences, detail, hardEnd].filter(Boolean).join(" ");
  }

  async #sendAttempt() {
    try {
      this.response = await this.#context.api.sendChange(this.request, this.key);
      this.responseMillis = performance.now();
      this.error = undefined;
      this.isUnknown = false;
    } catch (error) {
      this.error = error instanceof ApiError ? error : new ApiError();
      const { problem } = this.error;
      // Only a refusal, which is recorded under the key, also settles an earlier attempt.
      if (problem?.outcome === "refused") {
        this.response = undefined;
        this.isUnknown = false;
      } else if (!this.response) {
        this.isUnknown ||= problem === undefined || (problem.status >= 500 && problem.status !== 503);
      }
    }
  }

  #showNotice() {
    const { response } = this;
    const isFinal = !this.isUnknown && response?.outcome !== "pending";
    const responseTone =
      isFinal && response?.refused_regions.length === 0 && !response.stopped_event_state ? "good" : "warning";
    this.#context.showNotice(
      response ? responseTone : "critical",
      this.describeOutcome(),
      isFinal ? undefined : this.updater,
    );
    this.#context.refreshData(true);
  }

  /** @returns {Promise<void>} */
  async #updateNotice() {
    const previousOutcome = this.describeOutcome();
    const wasUnknown = this.isUnknown;
    if (!this.isSending() && (await this.#mayHaveNewOutcome())) {
      await this.#sendAttempt();
      this.#context.submissions.saveSubmissions();
      const isShown = wasUnknown || this.#context.notice?.updater === this.updater;
      if (this.describeOutcome() !== previousOutcome && isShown) {
        this.#showNotice();
      }
    }
  }

  /** Is true only for a request that has committed, so that a replay never makes a change without the operator. */
  async #mayHaveNewOutcome() {
    const { monitor } = this.#context;
    if (this.response?.approval_id) {
      return true;
    }
    if (this.response) {
      const pendingRegions = this.response.pending_regions;
      return monitor.health.value?.regions.some(
        ({ region, state }) => state === "ready" && pendingRegions.includes(region),
      );
    }
    return this.#isInAuditLog();
  }

  /** Reads the entries since the first attempt that no earlier call has read. */
  async #isInAuditLog() {
    const firstPath = `${getAuditPath(this.#context)}&limit=200`;
    const { site } = this.#context.session;
    /** @type {string | undefined} */
    let path = firstPath;
    let newestSequence = 0;
    while (path) {
      /** @type {Api.AuditEntryPage | Api.LocalAuditEntryPage} */
      const { items, next_cursor: cursor } = await this.#context.api.readJson(path);
      if (items.some((entry) => entry.request_id === this.key)) {
        return true;
      }
      newestSequence ||= items[0]?.sequence ?? 0;
      // An entry that was merged from a region has its original time.
      /** @type {boolean} */
      const isComplete = items.some(
        (entry) =>
          entry.sequence <= this.#searchedSequence ||
          ((!("site" in entry) || entry.site === site) &&
            Date.parse(entry.time) < this.sentMillis - CLOCK_MARGIN_MILLIS),
      );
      path = isComplete || !cursor ? undefined : firstPath + encodePath`&cursor=${cursor}`;
    }
    this.#searchedSequence = newestSequence;
    return false;
  }
}

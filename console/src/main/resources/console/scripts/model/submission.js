/** @file One change under one idempotency key, with a notice that follows it until its outcome is final. */

import { ApiError } from "../core/api.js";
import { localizeMessage } from "../core/api-messages.js";
import { LIVE_INTERVAL_MILLIS } from "../core/resource.js";

/** @import { ApiRequest } from "../core/api.js" */
/** @import { Context } from "../core/context.js" */
/** @import { TimeZone } from "../core/time-zone.js" */

/** @param {Context} context */
export function getAuditPath(context) {
  return `v1/${context.isCenter ? "audit" : "local-actions"}?newest_first=true`;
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
  #key = crypto.randomUUID();
  #context;
  #subject;
  #timeZone;
  #updater;

  /**
   * @param {Context} context
   * @param {ApiRequest} request
   * @param {string} subject names the change in its outcome
   * @param {TimeZone} timeZone of the times in an error message
   */
  constructor(context, request, subject, timeZone) {
    this.request = request;
    this.#context = context;
    this.#subject = subject;
    this.#timeZone = timeZone;
    this.#updater = context.createResource(() => this.#updateNotice(), LIVE_INTERVAL_MILLIS);
  }

  /** Sends or repeats the request, and shows its outcome as the notice. */
  async sendRequest() {
    await this.#sendAttempt();
    this.#showNotice();
  }

  describeOutcome() {
    if (!this.response) {
      const detail = localizeMessage(this.error?.message ?? "", this.#timeZone);
      return this.isUnknown
        ? `${this.#subject}: outcome unknown. It may have taken effect, and a retry is safe. ${detail}`
        : `${this.#subject} did not take effect. ${detail}`;
    }
    const { response } = this;
    /** @type {[string, string[]][]} */
    const groups = [
      ["In effect in", response.effective_regions],
      ["Pending in", response.pending_regions],
      ["Left out:", response.refused_regions],
    ];
    const sentences = groups
      .filter(([, regions]) => regions.length > 0)
      .map(([label, regions]) => `${label} ${regions.join(", ")}.`);
    // The detail of a pending outcome repeats the regions.
    const detail = response.pending_regions.length > 0 ? "Delivery continues." : (response.detail ?? "");
    return [`${this.#subject}: ${response.outcome}.`, ...sentences, detail].join(" ");
  }

  async #sendAttempt() {
    try {
      this.response = await this.#context.api.sendChange(this.request, this.#key);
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
    const responseTone = isFinal && response?.refused_regions.length === 0 ? "good" : "warning";
    this.#context.showNotice(
      response ? responseTone : "critical",
      this.describeOutcome(),
      isFinal ? undefined : this.#updater,
    );
    this.#context.refreshData(true);
  }

  /** @returns {Promise<void>} */
  async #updateNotice() {
    const previousOutcome = this.describeOutcome();
    if (await this.#mayHaveNewOutcome()) {
      await this.#sendAttempt();
      if (this.describeOutcome() !== previousOutcome && this.#context.notice?.updater === this.#updater) {
        this.#showNotice();
      }
    }
  }

  /** Is true only for a request that has committed, so that a replay never makes a change without the operator. */
  async #mayHaveNewOutcome() {
    const { api, monitor } = this.#context;
    if (this.response) {
      const pendingRegions = this.response.pending_regions;
      return monitor.health.value?.regions.some(
        ({ region, state }) => state === "ready" && pendingRegions.includes(region),
      );
    }
    /** @type {Api.AuditEntryPage | Api.LocalAuditEntryPage} */
    const { items } = await api.readJson(`${getAuditPath(this.#context)}&limit=200`);
    return items.some((entry) => entry.request_id === this.#key);
  }
}

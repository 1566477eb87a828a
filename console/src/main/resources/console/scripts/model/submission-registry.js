/** @file The submissions that outlive their dialog, and the tab's storage for those that must outlive a reload. */

import { Submission } from "./submission.js";

/** @import { Context } from "../core/context.js" */
/** @import { ApiRequest } from "../core/api.js" */

/** @typedef {{ intent: string, key: string, request: ApiRequest, subject: string, sentMillis: number }} StoredSubmission */

const STORAGE_KEY_PREFIX = "gridshed.outstanding-requests.";

export class SubmissionRegistry {
  /** @type {Map<string, { submission: Submission, isPersistent: boolean }>} by intent; no dialog has their outcome */
  #unanswered = new Map();
  /** @type {Set<Submission>} */
  #followed = new Set();
  #storageKey;

  /** @param {Context} context */
  constructor(context) {
    // An idempotency key belongs to its principal, and the node refuses it from any other.
    this.#storageKey = STORAGE_KEY_PREFIX + context.session.principal.name;
    /** @type {StoredSubmission[]} */
    const stored = JSON.parse(sessionStorage.getItem(this.#storageKey) ?? "[]");
    for (const { intent, key, request, subject, sentMillis } of stored) {
      const submission = new Submission(context, request, subject, context.timeZone, { key, sentMillis });
      this.#unanswered.set(intent, { submission, isPersistent: true });
      this.#followed.add(submission);
    }
  }

  /** @param {string} intent */
  findSubmission(intent) {
    return this.#unanswered.get(intent)?.submission;
  }

  /**
   * @param {string} intent
   * @param {Submission} submission
   * @param {boolean} isPersistent whether it is restored after a reload, for as long as its outcome is unknown
   */
  bindIntent(intent, submission, isPersistent) {
    this.#unanswered.set(intent, { submission, isPersistent });
  }

  /** @param {string} intent */
  releaseIntent(intent) {
    this.#unanswered.delete(intent);
    this.saveSubmissions();
  }

  /** @param {Submission} submission */
  followSubmission(submission) {
    this.#followed.add(submission);
  }

  /** Keeps the submission's key, so that a repetition still takes effect once. @param {Submission} submission */
  dismissSubmission(submission) {
    this.#followed.delete(submission);
  }

  /** Returns the submissions that may take effect, or have, without an answer so far. */
  listOutstanding() {
    return [...this.#followed].filter((submission) => submission.isOutstanding());
  }

  refreshOutcomes() {
    this.#followed = new Set(this.listOutstanding());
    for (const submission of this.#followed) {
      submission.updater.refreshValue();
    }
  }

  saveSubmissions() {
    const stored = [...this.#unanswered]
      .filter(([, { submission, isPersistent }]) => isPersistent && submission.isOutstanding())
      .map(([intent, { submission }]) => {
        const { key, request, subject, sentMillis } = submission;
        return { intent, key, request, subject, sentMillis };
      });
    sessionStorage.setItem(this.#storageKey, JSON.stringify(stored));
  }
}

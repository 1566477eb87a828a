/** @file The client of the operator API of the node that served the page. */

/** A browser opens six connections to a host. Reads leave two free, so that a cancel never queues behind them. */
const MAX_CONCURRENT_READ_COUNT = 4;
const READ_TIMEOUT_MILLIS = 15_000;
/** Longer than the center waits for the regions before it answers `pending`. */
const CHANGE_TIMEOUT_MILLIS = 30_000;

/** A failed request. `problem` is absent if no answer arrived. */
export class ApiError extends Error {
  /** @param {Api.Problem} [problem] */
  constructor(problem) {
    super(problem?.detail ?? "The node did not answer.");
    this.problem = problem;
  }

  /** @param {string} name the last part of a problem type's URN */
  hasType(name) {
    return this.problem?.type === `urn:gridshed:problem:${name}`;
  }
}

/**
 * A template tag that percent-encodes each value.
 *
 * @param {TemplateStringsArray} parts
 * @param {(string | number)[]} values
 */
export function encodePath(parts, ...values) {
  return String.raw(parts, ...values.map(encodeURIComponent));
}

export class ApiClient {
  #token;
  #onUnauthenticated;
  #readCount = 0;
  /** @type {(() => void)[]} */
  #waitingReads = [];

  /**
   * @param {string} token
   * @param {(error: ApiError) => void} onUnauthenticated called when the node refuses the token
   */
  constructor(token, onUnauthenticated) {
    this.#token = token;
    this.#onUnauthenticated = onUnauthenticated;
  }

  /**
   * @template T
   * @param {string} path
   * @param {object} [body] makes the request a POST, which must change nothing
   * @returns {Promise<T>}
   */
  async readJson(path, body) {
    return JSON.parse(await this.readText(path, body));
  }

  /**
   * @param {string} path
   * @param {object} [body]
   */
  async readText(path, body) {
    if (this.#readCount < MAX_CONCURRENT_READ_COUNT) {
      this.#readCount++;
    } else {
      await new Promise((resolve) => this.#waitingReads.push(() => resolve(undefined)));
    }
    try {
      return await this.#sendRequest(body ? "POST" : "GET", path, body, {}, READ_TIMEOUT_MILLIS);
    } finally {
      const startNextRead = this.#waitingReads.shift();
      if (startNextRead) {
        startNextRead();
      } else {
        this.#readCount--;
      }
    }
  }

  /**
   * @template T
   * @param {string} method
   * @param {string} path
   * @param {object | undefined} body
   * @param {string} idempotencyKey
   * @returns {Promise<T>}
   */
  async sendChange(method, path, body, idempotencyKey) {
    const headers = { "Idempotency-Key": idempotencyKey };
    return JSON.parse(await this.#sendRequest(method, path, body, headers, CHANGE_TIMEOUT_MILLIS));
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object | undefined} body
   * @param {Record<string, string>} headers
   * @param {number} timeoutMillis
   */
  async #sendRequest(method, path, body, headers, timeoutMillis) {
    /** @type {Api.Problem} */
    let problem;
    try {
      const response = await fetch(path, {
        method,
        headers: { ...headers, Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(timeoutMillis),
      });
      if (response.ok) {
        return await response.text();
      }
      problem = await response.json();
    } catch {
      throw new ApiError();
    }
    const error = new ApiError(problem);
    if (error.hasType("unauthenticated")) {
      this.#onUnauthenticated(error);
    }
    throw error;
  }
}

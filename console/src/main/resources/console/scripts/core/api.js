/** @file The client of the operator API of the node that served the page. */

/** A browser opens six connections to a host. Reads leave two free, so that a cancel never queues behind them. */
const MAX_CONCURRENT_READ_COUNT = 4;
const READ_TIMEOUT_MILLIS = 15_000;
/** Longer than the center waits for the regions before it answers `pending`. */
const CHANGE_TIMEOUT_MILLIS = 30_000;

/** An export of a whole fleet has hundreds of megabytes. */
const EXPORT_TIMEOUT_MILLIS = 1_800_000;

/** @typedef {{ method: string, path: string, body?: object }} ApiRequest */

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

/**
 * Runs `sendRead` under one of the locks that all tabs of this node share, as they share the browser's connections.
 *
 * @template T
 * @param {() => Promise<T>} sendRead
 * @returns {Promise<T>}
 */
function runWithSharedConnection(sendRead) {
  const locks = globalThis.navigator?.locks;
  if (!locks) {
    return sendRead();
  }
  const waiting = new AbortController();
  return new Promise((resolve, reject) => {
    const readOnce = async () => {
      if (!waiting.signal.aborted) {
        // A lock that has been granted ignores the signal.
        waiting.abort();
        await sendRead().then(resolve, reject);
      }
    };
    for (let index = 0; index < MAX_CONCURRENT_READ_COUNT; index++) {
      locks.request(`gridshed.read-${index}`, { signal: waiting.signal }, readOnce).catch(() => readOnce());
    }
  });
}

export class ApiClient {
  #getToken;
  #onUnauthenticated;
  #readCount = 0;
  /** @type {(() => void)[]} */
  #waitingReads = [];

  /**
   * @param {() => string | Promise<string>} getToken
   * @param {(error: ApiError) => void} onUnauthenticated called when the node refuses the present token
   */
  constructor(getToken, onUnauthenticated) {
    this.#getToken = getToken;
    this.#onUnauthenticated = onUnauthenticated;
  }

  /**
   * @template T
   * @param {string} path
   * @param {object} [body] makes the request a POST, which must change nothing
   * @returns {Promise<T>}
   */
  async readJson(path, body) {
    const request = { method: body ? "POST" : "GET", path, body };
    return this.#queueRead(() => this.#sendRequest(request, {}, READ_TIMEOUT_MILLIS, "json"));
  }

  /**
   * @param {string} path
   * @returns {Promise<Blob>}
   */
  readFile(path) {
    return this.#queueRead(() => this.#sendRequest({ method: "GET", path }, {}, EXPORT_TIMEOUT_MILLIS, "blob"));
  }

  /**
   * @template T
   * @param {() => Promise<T>} sendRead
   */
  async #queueRead(sendRead) {
    if (this.#readCount < MAX_CONCURRENT_READ_COUNT) {
      this.#readCount++;
    } else {
      await new Promise((resolve) => this.#waitingReads.push(() => resolve(undefined)));
    }
    try {
      return await runWithSharedConnection(sendRead);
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
   * @param {ApiRequest} request
   * @param {string} idempotencyKey
   * @returns {Promise<T>}
   */
  sendChange(request, idempotencyKey) {
    return this.#sendRequest(request, { "Idempotency-Key": idempotencyKey }, CHANGE_TIMEOUT_MILLIS, "json");
  }

  /**
   * Sends a CSV file, and returns the last line of the response.
   *
   * @template T
   * @param {string} path
   * @param {Blob} file
   * @param {string} idempotencyKey
   * @returns {Promise<T>}
   */
  async sendFile(path, file, idempotencyKey) {
    const headers = { "Idempotency-Key": idempotencyKey, "Content-Type": "text/csv" };
    const text = await this.#sendRequest({ method: "POST", path, body: file }, headers, EXPORT_TIMEOUT_MILLIS, "text");
    return JSON.parse(text.trim().split("\n").at(-1));
  }

  /**
   * @param {ApiRequest} request
   * @param {Record<string, string>} headers
   * @param {number} timeoutMillis
   * @param {"json" | "blob" | "text"} responseType
   */
  async #sendRequest({ method, path, body }, headers, timeoutMillis, responseType) {
    /** @type {Api.Problem} */
    let problem;
    const token = await this.#getToken();
    try {
      const response = await fetch(path, {
        method,
        headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...headers },
        body: body instanceof Blob ? body : JSON.stringify(body),
        signal: AbortSignal.timeout(timeoutMillis),
      });
      if (response.ok) {
        return await response[responseType]();
      }
      problem = await response.json();
    } catch {
      throw new ApiError();
    }
    const error = new ApiError(problem);
    if (error.hasType("unauthenticated") && token === (await this.#getToken())) {
      this.#onUnauthenticated(error);
    }
    throw error;
  }
}

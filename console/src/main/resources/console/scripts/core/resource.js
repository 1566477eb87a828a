/** @file A value that is loaded from the API, with its age and its last error. */

export const LIVE_INTERVAL_MILLIS = 2000;
export const SLOW_INTERVAL_MILLIS = 10_000;
/** Exceeds the 4 s for which the center waits for a region that has just been cut off. */
const STALE_DELAY_MILLIS = 8000;

/** @template T */
export class Resource {
  /**
   * The last value that was loaded. An error does not clear it.
   *
   * @type {T | undefined}
   */
  value;
  /** @type {Error | undefined} */
  error;
  isLoading = false;
  #fetchValue;
  #intervalMillis;
  #onChange;
  #requestedMillis = -Infinity;
  #loadedMillis = 0;
  #lastLoad = Promise.resolve();

  /**
   * @param {(previous: T | undefined) => Promise<T>} fetchValue
   * @param {number} intervalMillis `Infinity` for a value that never changes
   * @param {() => void} onChange
   */
  constructor(fetchValue, intervalMillis, onChange) {
    this.#fetchValue = fetchValue;
    this.#intervalMillis = intervalMillis;
    this.#onChange = onChange;
  }

  /** Starts a load if the interval has passed or `isForced`, unless one is in progress. */
  async refreshValue(isForced = false) {
    const isDue = Math.abs(Date.now() - this.#requestedMillis) >= this.#intervalMillis;
    if (this.isLoading || !(isDue || isForced)) {
      return;
    }
    this.#lastLoad = this.#loadValue();
    await this.#lastLoad;
  }

  /** Starts a load unless one began within `delayMillis`. @param {number} delayMillis */
  refreshAfter(delayMillis) {
    return this.refreshValue(Math.abs(Date.now() - this.#requestedMillis) >= delayMillis);
  }

  /** Returns a value that was requested after this call began, or throws the error of that request. */
  async fetchCurrentValue() {
    await this.#lastLoad;
    this.refreshValue(true);
    await this.#lastLoad;
    if (this.error) {
      throw this.error;
    }
    return /** @type {T} */ (this.value);
  }

  async #loadValue() {
    this.isLoading = true;
    this.#requestedMillis = Date.now();
    try {
      this.value = await this.#fetchValue(this.value);
      this.#loadedMillis = this.#requestedMillis;
      this.error = undefined;
    } catch (error) {
      this.error = /** @type {Error} */ (error);
    }
    this.isLoading = false;
    this.#onChange();
  }

  /** Returns the time since the request that gave `value` was sent. */
  getAgeMillis() {
    return Math.abs(Date.now() - this.#loadedMillis);
  }

  /** Returns whether the last load failed, or `value` is overdue. */
  isStale() {
    return (
      this.error !== undefined ||
      (this.value !== undefined && this.getAgeMillis() > this.#intervalMillis + STALE_DELAY_MILLIS)
    );
  }
}

/** @file Times in a region's time zone. The browser's own zone is never used. */

const DAY_MILLIS = 86_400_000;

/** @typedef {string | number} Time ISO-8601 with an offset, or epoch milliseconds */

export class TimeZone {
  #format;

  /** @param {string} zoneId a zone as Java writes it: `America/Chicago`, `Z`, `+02:00` or `UTC+02:00` */
  constructor(zoneId) {
    this.id = zoneId === "Z" ? "UTC" : zoneId.replace(/^(UTC?|GMT)(?=[+-])/, "");
    this.#format = new Intl.DateTimeFormat("en-US", {
      timeZone: this.id,
      hourCycle: "h23",
      year: "numeric",
      month: "2-digit",
      day: "2-digit",
      hour: "2-digit",
      minute: "2-digit",
      second: "2-digit",
      timeZoneName: "short",
    });
  }

  /**
   * Returns `2027-07-01 17:00:00 CDT`.
   *
   * @param {Time} time
   */
  formatDateTime(time) {
    const { date, clock, abbreviation } = this.#getParts(time);
    return `${date} ${clock} ${abbreviation}`;
  }

  /**
   * Returns `17:00:00 CDT`, with the date if it is not that of `nowMillis`.
   *
   * @param {Time} time
   * @param {number} nowMillis
   */
  formatTime(time, nowMillis) {
    const { date, clock, abbreviation } = this.#getParts(time);
    return `${date === this.#getParts(nowMillis).date ? "" : `${date} `}${clock} ${abbreviation}`;
  }

  /**
   * Returns `2027-07-01T17:00:00`, the value of a `datetime-local` input.
   *
   * @param {Time} time
   */
  formatLocal(time) {
    const { date, clock } = this.#getParts(time);
    return `${date}T${clock}`;
  }

  /**
   * Returns the ISO-8601 instant of a local time.
   *
   * @param {string} localTime the value of a `datetime-local` input
   * @throws {RangeError} if the calendar lacks the date, or a change of offset skips or repeats that time
   */
  parseLocal(localTime) {
    const date = localTime.slice(0, 10);
    if (new Date(date).toJSON()?.slice(0, 10) !== date) {
      throw new RangeError(`The date ${date} does not exist.`);
    }
    const localMillis = Date.parse(`${localTime}Z`);
    const offsets = new Set([-DAY_MILLIS, DAY_MILLIS].map((shift) => this.getOffsetMillis(localMillis + shift)));
    const [offset, otherOffset] = [...offsets].filter(
      (candidate) => this.getOffsetMillis(localMillis - candidate) === candidate,
    );
    if (offset === undefined || otherOffset !== undefined) {
      const defect = offset === undefined ? "does not exist" : "occurs twice";
      throw new RangeError(`${localTime.replace("T", " ")} ${defect} in ${this.id}, because the UTC offset changes.`);
    }
    return new Date(localMillis - offset).toISOString();
  }

  /** @param {number} epochMillis */
  getOffsetMillis(epochMillis) {
    return Date.parse(`${this.formatLocal(epochMillis)}Z`) - Math.floor(epochMillis / 1000) * 1000;
  }

  /** @param {Time} time */
  #getParts(time) {
    const parts = Object.fromEntries(this.#format.formatToParts(new Date(time)).map((part) => [part.type, part.value]));
    return {
      date: `${parts.year}-${parts.month}-${parts.day}`,
      clock: `${parts.hour}:${parts.minute}:${parts.second}`,
      abbreviation: parts.timeZoneName,
    };
  }
}

/** @file Polls the regions' health and the unfinished events, whichever page is open. */

import { encodePath } from "../core/api.js";
import { LIVE_INTERVAL_MILLIS, Resource } from "../core/resource.js";
import { isDispatching, RoundHistory } from "./round-history.js";

/** @import { ApiClient } from "../core/api.js" */

/** @typedef {{ status: Api.EventStatus, history: RoundHistory }} LiveEvent */

/** An event stays on the overview this long after it finishes, so that the operator sees its devices return. */
const FINISHED_EVENT_DELAY_MILLIS = 180_000;
/** A scheduled event is on the overview from this long before its earliest command. */
const WATCH_LEAD_MILLIS = 6_600_000;

export class Monitor {
  #api;
  #getNowMillis;
  #onChange;
  /** @type {Map<string, { resource: Resource<LiveEvent>, listedMillis: number }>} */
  #events = new Map();
  /**
   * Includes the events that only a page holds, so that the page and the top bar never disagree once one is live.
   *
   * @type {Map<string, WeakRef<Resource<LiveEvent>>>}
   */
  #resources = new Map();
  /** @type {Api.ClusterHealth | undefined} */
  #previousHealth;

  /**
   * @param {ApiClient} api
   * @param {() => number} getNowMillis returns the node's time
   * @param {() => void} onChange
   */
  constructor(api, getNowMillis, onChange) {
    this.#getNowMillis = getNowMillis;
    this.#api = api;
    this.#onChange = onChange;
    /** @type {Resource<Api.ClusterHealth>} */
    this.health = new Resource((previous) => this.#fetchHealth(previous), LIVE_INTERVAL_MILLIS, onChange);
    /** @type {Resource<Api.EventSummary[]>} */
    this.unfinishedEvents = new Resource(() => this.#fetchUnfinishedEvents(), LIVE_INTERVAL_MILLIS, onChange);
  }

  /** @param {boolean} isForced */
  refreshState(isForced) {
    this.health.refreshValue(isForced);
    this.unfinishedEvents.refreshValue(isForced);
    for (const [eventId, { resource, listedMillis }] of this.#events) {
      if (!this.isStale() && this.#getNowMillis() - listedMillis > FINISHED_EVENT_DELAY_MILLIS) {
        this.#events.delete(eventId);
      } else {
        resource.refreshValue(isForced);
      }
    }
  }

  isStale() {
    return this.health.isStale() || this.unfinishedEvents.isStale();
  }

  /** Returns the events that are about to start, are running, are pending in a region, or have just finished. */
  listLiveEvents() {
    /** @param {Resource<LiveEvent>} resource */
    const getRank = ({ value }) =>
      !value || isDispatching(value.status.event.state) ? 0 : value.status.pending_regions.length > 0 ? 1 : 2;
    return [...this.#events.values()]
      .map(({ resource }) => resource)
      .sort((first, second) => getRank(first) - getRank(second));
  }

  /** Returns the status of a live event, and nothing for any other. @param {string} eventId */
  findStatus(eventId) {
    return this.#events.get(eventId)?.resource.value?.status;
  }

  /**
   * Returns the event's one resource. Unless the event is live, the caller must refresh it.
   *
   * @param {string} eventId
   * @returns {Resource<LiveEvent>}
   */
  getEvent(eventId) {
    /** @param {LiveEvent | undefined} previous */
    const fetchEvent = async (previous) => {
      const history = previous?.history ?? new RoundHistory();
      /** @type {Api.EventStatus} */
      const status = await this.#api.readJson(encodePath`v1/events/${eventId}?after_round=${history.afterRound}`);
      history.mergeRounds(status.regions);
      // A page can learn of a new event before the list does.
      if (status.event.state === "active") {
        this.#watchEvents([eventId]);
      }
      return { status, history };
    };
    const resource =
      this.#resources.get(eventId)?.deref() ?? new Resource(fetchEvent, LIVE_INTERVAL_MILLIS, this.#onChange);
    this.#resources.set(eventId, new WeakRef(resource));
    return resource;
  }

  /**
   * Returns whether the region has had undelivered work in two successive polls. A normal delivery is shorter.
   *
   * @param {Api.ClusterHealthRegion} region
   */
  isBehind(region) {
    const previous = this.#previousHealth?.regions.find((candidate) => candidate.region === region.region);
    return [region, previous].every(
      (health) => health && health.pending_change_count + health.pending_event_ids.length > 0,
    );
  }

  /** Returns the regions and cells that this node cannot reach, so that a page need not wait for their timeouts. */
  async fetchCutOffRegions() {
    const health = this.health.value ?? (await this.health.fetchCurrentValue().catch(() => undefined));
    return (health?.regions ?? [])
      .flatMap((region) => [region, ...(region.cells ?? [])])
      .filter(({ state }) => state === "unreachable")
      .map(({ region, cell }) => cell ?? region);
  }

  /**
   * Returns the regions that have not confirmed the event's newest revision.
   *
   * @param {string} eventId
   */
  listPendingRegions(eventId) {
    const regions = this.health.value?.regions ?? [];
    return regions.filter((region) => region.pending_event_ids.includes(eventId)).map(({ region }) => region);
  }

  /** @param {Api.ClusterHealth | undefined} previous */
  async #fetchHealth(previous) {
    /** @type {Api.ClusterHealth} */
    const health = await this.#api.readJson("v1/regions");
    this.#previousHealth = previous;
    this.#watchEvents(health.regions.flatMap((region) => region.pending_event_ids));
    return health;
  }

  async #fetchUnfinishedEvents() {
    /** @type {Api.EventSummaryPage} */
    const page = await this.#api.readJson("v1/events?unfinished_only=true&limit=1000");
    const mayHaveDevices = page.items.filter(
      (event) => Date.parse(event.earliest_command) <= this.#getNowMillis() + WATCH_LEAD_MILLIS,
    );
    this.#watchEvents(mayHaveDevices.map((event) => event.event_id));
    return page.items;
  }

  /** Returns whether an event is past its hard end, and a device that has not confirmed its release may be curtailed. */
  hasUnconfirmedReleases() {
    const listedMillis = this.#getNowMillis() - this.unfinishedEvents.getAgeMillis();
    return this.unfinishedEvents.value?.some((event) => Date.parse(event.hard_end) <= listedMillis) === true;
  }

  /** @param {string[]} eventIds */
  #watchEvents(eventIds) {
    for (const eventId of eventIds) {
      const resource = this.getEvent(eventId);
      this.#events.set(eventId, { resource, listedMillis: this.#getNowMillis() });
      resource.refreshValue();
    }
  }
}

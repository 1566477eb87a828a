package io.gridshed.registry.store;

/** The tables of all record stores, each with its key and value. A prefix is the first byte of a stored key, and is never reused. */
public enum TableId {
    // A region's control state.
    /** No key: {@code SealedTotals}. */
    SEALED_TOTALS(1),
    /** Event identifier: {@code SealedEventKey}. */
    SEALED_EVENT_KEYS(2),
    /** Event number: {@code StoredEvent}. */
    SEALED_EVENTS(3),
    /** Event number: {@code StoredEvent}, reduced by {@code EventProjection}. */
    SEALED_EVENT_SUMMARIES(4),
    /** End time, event number: {@code SealedEventKey}. */
    SEALED_EVENTS_BY_END(5),
    /** Device page, end time, event number: {@code SealedEventPage} of a large event. */
    SEALED_EVENT_PAGES(6),
    /** Event number: {@code ControllerState}, if it has traces. */
    SEALED_CONTROLLER_STATES(7),
    /** Sequence: {@code LocalAuditRecord}. */
    LOCAL_AUDIT_RECORDS(8),
    /** Request identifier: sequence. */
    LOCAL_AUDIT_SEQUENCES(9),
    /** Restriction identifier: the same. */
    REMOVED_RESTRICTION_IDS(10),
    /** Event identifier: the bitmap of the devices that had opted out of the finished event. */
    ENDED_OPT_OUTS(11),
    /** Event identifier: {@code ScopeRecord}. */
    SCOPE_RECORDS(12),
    /** Seal sequence: {@code SealedEventKey}. */
    SEALED_EVENTS_BY_SEQUENCE(13),
    /** As {@link #SEALED_EVENT_PAGES}, for small events. */
    SMALL_EVENT_PAGES(14),
    /** Device index, end time, event number: {@code SealedEventPage} of a small event, with only that device. */
    SMALL_EVENT_DEVICES(15),
    /** Device index, log index: {@code EarlierRecord}. */
    EARLIER_RECORDS(16),
    /** Event identifier, a zero byte, entry index: {@code RosterEntry}. */
    ROSTER_ENTRIES(24),
    /** First device index: {@code SavedRecordPage}. */
    SAVED_RECORD_PAGES(25),
    /** The identifier of an event in such a page: the same. */
    SAVED_RECORD_EVENTS(26),

    // The center's state.
    /** Request identifier: {@code Decision}. */
    DECISIONS(32),
    /** Sequence: {@code AuditRecord}. */
    AUDIT_RECORDS(33),
    /** Time, site and request identifier of a region's action, or the name of the restore action: sequence. */
    AUDIT_SEQUENCES(34),
    /** Event number: {@code EventRecord} of a final event. */
    FINAL_EVENTS(35),
    /** Event identifier: event number. */
    FINAL_EVENT_NUMBERS(36),
    /** Hard end, event number: event identifier. */
    FINAL_EVENTS_BY_END(37),
    /** Restriction number: {@code RestrictionRecord}. */
    RESTRICTIONS(38),
    /** Restriction identifier: restriction number. */
    RESTRICTION_NUMBERS(39),
    /** Expiry time, restriction number: restriction number. */
    EXPIRED_RESTRICTIONS(40),
    /** Restriction number: restriction identifier. */
    REMOVED_RESTRICTIONS(41),
    /** Sequence: {@code EventVersionEntry}. In a region's result state, attempt identifier: {@code StoredVersion}. */
    RESULT_VERSIONS(42),
    /** Event identifier: {@code VersionChain}. Also in a region's result state. */
    RESULT_CHAINS(43),
    /** Object number: {@code OpenAdrObject} of an event. */
    OPENADR_EVENTS(44),
    /** Object identifier, event identifier or origin: object number. No key: the last number. */
    OPENADR_EVENT_NUMBERS(45),
    /** As {@link #RESULT_VERSIONS}: {@code VersionReference}. */
    RESULT_REFERENCES(46),
    /** Meter identifier: {@code MeterRecord}. */
    METERS(50),
    /** Home identifier: {@code MeterRecord} with the periods of all its meters. */
    HOME_METERS(51),
    /** Account identifier, a zero byte, the identifier of a meter that the account has or had: that identifier. */
    ACCOUNT_METERS(52),
    /** Home identifier, a zero byte, time, device index: {@code HomeChange}. */
    HOME_CHANGES(53),

    // The center's payments.
    /** Program: {@code RateList}. */
    RATES(100),
    /** Run number: {@code RunRecord}. */
    PAYMENT_RUNS(101),
    /** Run number, item index: {@code LedgerItem}. */
    LEDGER_ITEMS(102),
    /** The subject's field number, event identifier or season: {@code ItemList}. */
    LEDGER_SUBJECTS(103),
    /** Bucket, run number, item index: {@code LedgerPage}. */
    LEDGER_PAGES(104),
    /** Run number: the same. */
    UNPURGED_RUNS(105),
    /** Resource: {@code TermsList}. */
    RESOURCE_TERMS(106),
    /** Home identifier: {@code HomeMembership}. */
    RESOURCE_MEMBERS(107),

    // The center's change feed.
    /** Sequence: {@code ChangeRecord}. */
    FEED_CHANGES(110),
    /** Event number: {@code EventNotice}. */
    OPEN_NOTICES(111),
    /** No key: {@code FeedProgress}. */
    FEED_PROGRESS(112),
    /** Name: {@code WebhookRecord}. */
    WEBHOOKS(113),
    /** Device index, the last sequence for which it holds: {@code DeviceListing}. */
    DEVICE_LISTINGS(114),

    // A region's result state.
    /** Attempt identifier, part index: the part's content. */
    RESULT_PARTS(64),
    /** Event identifier: the highest sequence of a change of method. */
    METHOD_CHANGE_SEQUENCES(65);

    public final byte prefix;

    TableId(int prefix) {
        this.prefix = (byte) prefix;
    }
}

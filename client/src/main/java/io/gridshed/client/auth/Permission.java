package io.gridshed.client.auth;

import io.gridshed.registry.format.EnumNames;
import java.util.Arrays;
import java.util.List;

/** What a route, or a confidential field of a response, requires of the caller's {@link Role}. */
public enum Permission {
    /** The caller's own identity, and the sites' addresses. Every role has it. */
    READ_SESSION,
    /** Metrics, and the state of nodes and regions. */
    READ_MONITORING,
    /** The load, shed and available MW of each region. */
    READ_TELEMETRY,
    /** Events, programs and the totals of results. */
    READ_EVENTS,
    /** Previews and forecasts. */
    PREVIEW_EVENTS,
    /** Import temperatures. */
    WRITE_WEATHER,
    /** Create, amend and cancel events. */
    DISPATCH_EVENTS,
    /** The enrollment, state and commands of devices and homes. */
    READ_DEVICES,
    /** The power that one device last reported. */
    READ_DEVICE_POWER,
    /** Which devices and homes are exempt or opted out. */
    READ_EXEMPTIONS,
    /** Why they are, which is health data. */
    READ_EXEMPTION_REASONS,
    ADD_EXEMPTIONS,
    /** Load a medical list. The report says whether a row is already in force, and so can confirm a reason. */
    IMPORT_EXEMPTIONS,
    /** The energy use of single households: readings, result rows and proofs. */
    READ_READINGS,
    /** Import and correct readings. */
    WRITE_READINGS,
    REQUEST_RESULTS,
    /** What one home has earned, with its shed in each event. */
    READ_EARNINGS,
    /** Start, read and export payment runs. */
    RUN_PAYMENTS,
    APPROVE_PAYMENTS,
    /** The change feed, with the homes in the scope of each event. */
    READ_CHANGES,
    /** Read one home's curtailments and opt-outs, opt it out, and remove the caller's own opt-outs. */
    SERVE_CUSTOMERS,
    READ_AUDIT_LOG,
    READ_OPENADR,
    WRITE_OPENADR,
    /** Change the registry and programs, remove exemptions, export keys and snapshots, manage tokens and nodes. */
    ADMINISTER;

    /** Returns the roles that have this permission. */
    public List<Role> listRoles() {
        return Arrays.stream(Role.values())
                .filter(role -> role.hasPermission(this))
                .toList();
    }

    /** Returns the name that JSON uses. */
    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}

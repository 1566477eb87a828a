package io.gridshed.client.auth;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.gridshed.registry.format.EnumNames;

/** A set of permissions. A token names only its role, so a change here applies to the tokens already issued. */
public enum Role {
    METRICS(Permission.READ_MONITORING),
    /** The role of an OpenADR access token that has only read scopes. */
    OPENADR_READER(Permission.READ_OPENADR),
    OPENADR(Permission.READ_OPENADR, Permission.WRITE_OPENADR),
    TELEMETRY(Permission.READ_TELEMETRY),
    FORECASTER(Permission.PREVIEW_EVENTS, Permission.WRITE_WEATHER),
    CUSTOMER_APP(Permission.SERVE_CUSTOMERS, Permission.READ_CHANGES, Permission.READ_EARNINGS),
    VIEWER(
            Permission.READ_TELEMETRY,
            Permission.READ_MONITORING,
            Permission.READ_EVENTS,
            Permission.PREVIEW_EVENTS,
            Permission.READ_DEVICES,
            Permission.READ_AUDIT_LOG,
            Permission.READ_OPENADR),
    DISPATCHER(
            Permission.READ_TELEMETRY,
            Permission.READ_MONITORING,
            Permission.READ_EVENTS,
            Permission.PREVIEW_EVENTS,
            Permission.WRITE_WEATHER,
            Permission.DISPATCH_EVENTS,
            Permission.READ_DEVICES,
            Permission.READ_EXEMPTIONS,
            Permission.ADD_EXEMPTIONS,
            Permission.REQUEST_RESULTS,
            Permission.READ_AUDIT_LOG,
            Permission.READ_OPENADR,
            Permission.WRITE_OPENADR),
    CALL_CENTER(
            Permission.READ_MONITORING,
            Permission.READ_EVENTS,
            Permission.READ_DEVICES,
            Permission.READ_DEVICE_POWER,
            Permission.READ_EXEMPTIONS,
            Permission.READ_EXEMPTION_REASONS,
            Permission.ADD_EXEMPTIONS,
            Permission.IMPORT_EXEMPTIONS,
            Permission.READ_EARNINGS,
            Permission.READ_AUDIT_LOG),
    SETTLEMENT(
            Permission.READ_MONITORING,
            Permission.READ_EVENTS,
            Permission.READ_DEVICES,
            Permission.READ_DEVICE_POWER,
            Permission.READ_READINGS,
            Permission.WRITE_READINGS,
            Permission.READ_EARNINGS,
            Permission.RUN_PAYMENTS,
            Permission.READ_CHANGES,
            Permission.REQUEST_RESULTS),
    ADMINISTRATOR(Permission.values());

    private final ImmutableSet<Permission> permissions;

    Role(Permission... permissions) {
        this.permissions = Sets.immutableEnumSet(Permission.READ_SESSION, permissions);
    }

    public ImmutableSet<Permission> getPermissions() {
        return permissions;
    }

    public boolean hasPermission(Permission permission) {
        return permissions.contains(permission);
    }

    /** Returns the name that JSON and the CLI use. */
    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}

package io.gridshed.protocol.message;

/**
 * A device's answer to a pushed command, sent after it has acted. If the applied sequence number is below the pushed
 * one, the device discarded the command: it has opted out, or it cannot bound the command's age and will sync.
 */
public record Confirmation(DeviceStatus status) {}

package io.gridshed.protocol.message;

/**
 * A device's answer to a pushed command.
 *
 * @param appliedSequenceNumber the highest sequence number that the device has stored durably; it is below the pushed
 *     one if the device discarded the command, in which case the device syncs
 */
public record Confirmation(SequenceNumber appliedSequenceNumber) {}

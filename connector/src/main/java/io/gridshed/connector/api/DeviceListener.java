package io.gridshed.connector.api;

/** Receives the changes of one attached device, on the link's thread. */
public interface DeviceListener {
    /**
     * Reports that {@link AttachedDevice#findDirective} has a new result: after the attachment, a command, a lease
     * renewal, the end of a curtailment, and a call that returned empty. Calls may be merged or repeated.
     */
    void handleDirectiveChange(AttachedDevice device);

    /**
     * Reports that the attachment has ended: the device was removed, its profile or connector changed, its key was
     * revoked, or it was attached again. End any curtailment, and close the equipment's connection.
     */
    void handleRemoval(AttachedDevice device);

    /**
     * Reports that this process is cut off from its cell, while another is not. Close the equipment's connection, and leave its
     * curtailment as it is. An adapter that subscribes to enrollments has no such connection, and is not called.
     */
    default void handleHandover(AttachedDevice device) {}
}

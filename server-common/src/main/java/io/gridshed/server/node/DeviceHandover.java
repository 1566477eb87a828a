package io.gridshed.server.node;

/** Moves a node's devices to the other nodes of its cell. Thread-safe. */
public interface DeviceHandover {
    /** That of a node which serves no devices. */
    DeviceHandover NONE = new DeviceHandover() {
        @Override
        public void setDraining(boolean isDraining) {}

        @Override
        public boolean isDrained() {
            return true;
        }
    };

    /** Starts or ends the handover. After its end, the devices return. */
    void setDraining(boolean isDraining);

    /** Returns whether the other nodes have the devices that can move, and all observations. */
    boolean isDrained();
}

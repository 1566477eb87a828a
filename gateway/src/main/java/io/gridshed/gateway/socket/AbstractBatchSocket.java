package io.gridshed.gateway.socket;

/** The values that both implementations report. */
abstract class AbstractBatchSocket implements BatchSocket {
    int localPort;
    int receiveBufferBytes;
    long sentCount;
    long droppedCount;

    @Override
    public final long getSentCount() {
        return sentCount;
    }

    @Override
    public final long getDroppedCount() {
        return droppedCount;
    }

    @Override
    public final int getLocalPort() {
        return localPort;
    }

    @Override
    public final int getReceiveBufferBytes() {
        return receiveBufferBytes;
    }
}

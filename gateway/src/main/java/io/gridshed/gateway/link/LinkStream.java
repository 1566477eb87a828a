package io.gridshed.gateway.link;

/** The sending direction of one stream between a connector and a node. One thread calls it. */
public interface LinkStream<T> {
    /** Returns false while the peer has yet to read earlier batches. */
    boolean isReady();

    void sendBatch(T batch);

    void closeStream();
}

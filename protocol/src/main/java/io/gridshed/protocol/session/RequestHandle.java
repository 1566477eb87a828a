package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;

/** What a node keeps of a verified request in order to answer it later. Reusable, and not thread-safe. */
public final class RequestHandle {
    int deviceIndex;

    /** Identifies the session in which the request arrived. */
    int serverNonce;

    boolean isConfirmable;
    int messageId;
    long token;
    int tokenLength;
    long partialIv;

    RequestHandle() {}

    public int getDeviceIndex() {
        return deviceIndex;
    }

    public RequestHandle createCopy() {
        var copy = new RequestHandle();
        copy.deviceIndex = deviceIndex;
        copy.serverNonce = serverNonce;
        copy.isConfirmable = isConfirmable;
        copy.messageId = messageId;
        copy.token = token;
        copy.tokenLength = tokenLength;
        copy.partialIv = partialIv;
        return copy;
    }

    RequestHandle setRequest(DatagramHeader request, int serverNonce) {
        this.serverNonce = serverNonce;
        deviceIndex = request.getDeviceIndex();
        isConfirmable = request.message.getType() == Coap.TYPE_CONFIRMABLE;
        messageId = request.message.getMessageId();
        token = request.message.getToken();
        tokenLength = request.message.getTokenLength();
        partialIv = request.option.getPartialIv();
        return this;
    }
}

package io.gridshed.gateway.shard;

/** A device that has presented the key of {@code keyGeneration}. {@code deviceIndex} is unique within the process. */
public record DeviceIdentity(String deviceId, int deviceIndex, int keyGeneration) {}

package io.gridshed.protocol.mqtt;

/** The topic and payload of one MQTT PUBLISH packet. */
public record Publication(String topic, byte[] payload) {}

package io.gridshed.client.operator;

/** A program, under the name that the {@code program} column of a device file uses. */
public record ProgramDefinition(String name, ProgramLimits limits) {}

package io.gridshed.client.operator;

import io.gridshed.files.csv.ColumnMapping;

/** A column mapping that imports can name. */
public record SavedMapping(String name, ColumnMapping mapping) {}

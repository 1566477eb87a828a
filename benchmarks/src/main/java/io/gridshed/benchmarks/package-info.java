/** Compares the rate of durable readings with that of PostgreSQL and DuckDB. */
@NullMarked
package io.gridshed.benchmarks;

import org.jspecify.annotations.NullMarked;

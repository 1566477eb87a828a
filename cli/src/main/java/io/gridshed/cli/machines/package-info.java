/** One scenario on many machines, each of which runs the same command. benchmarks/README.md describes its use. */
@NullMarked
package io.gridshed.cli.machines;

import org.jspecify.annotations.NullMarked;

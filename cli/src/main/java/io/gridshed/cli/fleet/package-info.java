/** The commands that run simulated devices against a cluster. */
@NullMarked
package io.gridshed.cli.fleet;

import org.jspecify.annotations.NullMarked;

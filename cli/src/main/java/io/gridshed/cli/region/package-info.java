/** The commands for the health and rebuild of regions. */
@NullMarked
package io.gridshed.cli.region;

import org.jspecify.annotations.NullMarked;

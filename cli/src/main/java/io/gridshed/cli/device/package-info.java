/** The commands for devices, exemptions and programs. */
@NullMarked
package io.gridshed.cli.device;

import org.jspecify.annotations.NullMarked;

/** The event commands. */
@NullMarked
package io.gridshed.cli.event;

import org.jspecify.annotations.NullMarked;

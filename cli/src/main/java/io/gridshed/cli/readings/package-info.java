/** The {@code readings} commands. */
@NullMarked
package io.gridshed.cli.readings;

import org.jspecify.annotations.NullMarked;

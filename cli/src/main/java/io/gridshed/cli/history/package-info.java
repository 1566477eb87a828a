/** The {@code history} commands. */
@NullMarked
package io.gridshed.cli.history;

import org.jspecify.annotations.NullMarked;

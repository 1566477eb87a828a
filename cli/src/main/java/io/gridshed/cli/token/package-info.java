/** The token commands. */
@NullMarked
package io.gridshed.cli.token;

import org.jspecify.annotations.NullMarked;

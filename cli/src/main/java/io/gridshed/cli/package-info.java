/** The gridshed command. */
@NullMarked
package io.gridshed.cli;

import org.jspecify.annotations.NullMarked;

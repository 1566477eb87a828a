/** The simulate command. */
@NullMarked
package io.gridshed.cli.simulate;

import org.jspecify.annotations.NullMarked;

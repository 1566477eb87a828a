/** The {@code log} commands, which administer the replicated logs. */
@NullMarked
package io.gridshed.cli.log;

import org.jspecify.annotations.NullMarked;

/** The commands that back up and restore sites. */
@NullMarked
package io.gridshed.cli.backup;

import org.jspecify.annotations.NullMarked;

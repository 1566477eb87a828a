/** Options and exit statuses shared by the commands. */
@NullMarked
package io.gridshed.cli.common;

import org.jspecify.annotations.NullMarked;

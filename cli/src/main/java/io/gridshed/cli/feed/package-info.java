/** The commands for the change feed and webhooks. */
@NullMarked
package io.gridshed.cli.feed;

import org.jspecify.annotations.NullMarked;

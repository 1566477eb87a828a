/** The records of the change feed and of webhooks. */
@NullMarked
package io.gridshed.client.feed;

import org.jspecify.annotations.NullMarked;

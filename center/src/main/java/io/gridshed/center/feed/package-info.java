/** Publishes the change feed, and delivers it to webhooks. */
@NullMarked
package io.gridshed.center.feed;

import org.jspecify.annotations.NullMarked;

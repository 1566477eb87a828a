/** A node's end of the link to connector processes. See docs/reference/connectors.md. */
@NullMarked
package io.gridshed.gateway.link;

import org.jspecify.annotations.NullMarked;

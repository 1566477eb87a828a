/** What an adapter implements, and what it calls. See docs/reference/connectors.md. */
@NullMarked
package io.gridshed.connector.api;

import org.jspecify.annotations.NullMarked;

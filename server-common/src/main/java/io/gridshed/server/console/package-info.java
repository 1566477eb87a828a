/** Serves the web console, and tells it who is signed in and where. */
@NullMarked
package io.gridshed.server.console;

import org.jspecify.annotations.NullMarked;

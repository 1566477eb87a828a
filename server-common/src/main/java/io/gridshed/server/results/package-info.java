/** Result versions over RPC and HTTP: the routes that the center and the regions share, and their client. */
@NullMarked
package io.gridshed.server.results;

import org.jspecify.annotations.NullMarked;

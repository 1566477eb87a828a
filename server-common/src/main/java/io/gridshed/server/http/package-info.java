/** The HTTPS server, its routes and RFC 9457 errors. */
@NullMarked
package io.gridshed.server.http;

import org.jspecify.annotations.NullMarked;

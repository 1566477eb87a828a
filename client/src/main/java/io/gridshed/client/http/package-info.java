/** Pages, RFC 9457 errors and the other records that all routes share. */
@NullMarked
package io.gridshed.client.http;

import org.jspecify.annotations.NullMarked;

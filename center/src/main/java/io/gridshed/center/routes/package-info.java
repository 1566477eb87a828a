/** The HTTP routes of the center's operator API. */
@NullMarked
package io.gridshed.center.routes;

import org.jspecify.annotations.NullMarked;

/** The OpenADR 3.1 model that the center and the connectors share. */
@NullMarked
package io.gridshed.server.openadr;

import org.jspecify.annotations.NullMarked;

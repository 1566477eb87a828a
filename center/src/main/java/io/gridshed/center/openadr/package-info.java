/** OpenADR 3.1: the center as a server (VTN), and as a client (VEN) that polls outside servers. */
@NullMarked
package io.gridshed.center.openadr;

import org.jspecify.annotations.NullMarked;

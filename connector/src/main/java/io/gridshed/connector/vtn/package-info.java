/** The OpenADR 3.1 server that a vendor polls. See docs/reference/vendor-clouds.md. */
@NullMarked
package io.gridshed.connector.vtn;

import org.jspecify.annotations.NullMarked;

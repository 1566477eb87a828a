/** The adapter for a vendor's batch API. See docs/reference/vendor-clouds.md. */
@NullMarked
package io.gridshed.connector.cloud;

import org.jspecify.annotations.NullMarked;

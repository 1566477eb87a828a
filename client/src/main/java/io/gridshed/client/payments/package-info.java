/** The records of the payment routes. */
@NullMarked
package io.gridshed.client.payments;

import org.jspecify.annotations.NullMarked;

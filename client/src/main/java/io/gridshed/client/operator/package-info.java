/** The JSON records of the operator API, and its client. */
@NullMarked
package io.gridshed.client.operator;

import org.jspecify.annotations.NullMarked;

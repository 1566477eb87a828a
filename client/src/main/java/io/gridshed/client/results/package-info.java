/** The operator API for result versions and statements. */
@NullMarked
package io.gridshed.client.results;

import org.jspecify.annotations.NullMarked;

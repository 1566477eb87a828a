/** The stored chains of signed result versions. */
@NullMarked
package io.gridshed.registry.results;

import org.jspecify.annotations.NullMarked;

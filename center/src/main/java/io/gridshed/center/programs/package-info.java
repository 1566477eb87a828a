/** Programs and their limits. */
@NullMarked
package io.gridshed.center.programs;

import org.jspecify.annotations.NullMarked;

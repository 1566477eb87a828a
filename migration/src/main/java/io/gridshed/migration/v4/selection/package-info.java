/** The derivation of compact rounds of format versions 3 and 4. Its behavior must never change. */
@NullMarked
package io.gridshed.migration.v4.selection;

import org.jspecify.annotations.NullMarked;

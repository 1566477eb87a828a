/** What all file imports share: uploads, mappings and identifier checks. */
@NullMarked
package io.gridshed.center.imports;

import org.jspecify.annotations.NullMarked;

/** Result versions: manifests, Merkle trees over rows, and differences between versions. */
@NullMarked
package io.gridshed.core.results;

import org.jspecify.annotations.NullMarked;

/** Result versions: manifests, Merkle trees over rows, and differences between versions. */
@NullMarked
package io.gridshed.settlement.results;

import org.jspecify.annotations.NullMarked;

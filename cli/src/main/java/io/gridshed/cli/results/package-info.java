/** The results commands: versions, differences, exports, proofs, statements and the offline audit. */
@NullMarked
package io.gridshed.cli.results;

import org.jspecify.annotations.NullMarked;

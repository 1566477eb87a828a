/** The center's result versions, each of which lists one version per region. */
@NullMarked
package io.gridshed.center.results;

import org.jspecify.annotations.NullMarked;

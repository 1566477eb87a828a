/** A cluster's configuration file and secrets. */
@NullMarked
package io.gridshed.api.config;

import org.jspecify.annotations.NullMarked;

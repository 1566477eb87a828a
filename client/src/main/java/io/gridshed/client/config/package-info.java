/** A cluster's configuration file and secrets. */
@NullMarked
package io.gridshed.client.config;

import org.jspecify.annotations.NullMarked;

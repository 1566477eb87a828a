/** The center's operations, independent of HTTP. */
@NullMarked
package io.gridshed.center.service;

import org.jspecify.annotations.NullMarked;

/** Runs the archivers of a node's logs, and lets requests wait for them. */
@NullMarked
package io.gridshed.server.archive;

import org.jspecify.annotations.NullMarked;

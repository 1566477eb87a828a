/** The operator API for the membership and leadership of a node's replicated logs. */
@NullMarked
package io.gridshed.server.log;

import org.jspecify.annotations.NullMarked;

/** Bearer tokens and roles of the operator API. */
@NullMarked
package io.gridshed.server.auth;

import org.jspecify.annotations.NullMarked;

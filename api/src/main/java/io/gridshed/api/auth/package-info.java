/** Bearer tokens and roles of the operator API. */
@NullMarked
package io.gridshed.api.auth;

import org.jspecify.annotations.NullMarked;

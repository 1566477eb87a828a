/** Roles and their permissions. */
@NullMarked
package io.gridshed.client.auth;

import org.jspecify.annotations.NullMarked;

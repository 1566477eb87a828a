/** Single sign-on through an OpenID Connect provider. */
@NullMarked
package io.gridshed.center.signon;

import org.jspecify.annotations.NullMarked;

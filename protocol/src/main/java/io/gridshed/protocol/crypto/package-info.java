/** AES-CCM and HMAC on the JDK's primitives, as reusable single-threaded objects. */
@NullMarked
package io.gridshed.protocol.crypto;

import org.jspecify.annotations.NullMarked;

/** OSCORE (RFC 8613) with AES-CCM-16-64-128 and HKDF-SHA-256. */
@NullMarked
package io.gridshed.protocol.oscore;

import org.jspecify.annotations.NullMarked;

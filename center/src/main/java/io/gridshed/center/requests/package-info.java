/** What all requests share: callers, tokens, commits and the audit log. */
@NullMarked
package io.gridshed.center.requests;

import org.jspecify.annotations.NullMarked;

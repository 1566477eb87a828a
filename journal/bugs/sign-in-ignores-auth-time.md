# A sign-in did not check that the provider had asked for credentials

## How it showed

In an independent test, a provider ignored `max_age=0`, and signed in the user of a session that was 8 hours old. A proxy's 403 during a renewal also ended the sign-in with `error=null`.

## Fix

A sign-in needs an `auth_time` at most 2 minutes before the token's `iat`. Both are from the provider's clock. A failure without an OAuth error code counts as an outage.

## Cost

A provider that omits `auth_time` must be configured to send it. One that ignores `max_age` can still reuse a session of the last 2 minutes.

## Tests

`IdentityProviderTest`. `SignOnTest` signs in at a real provider.

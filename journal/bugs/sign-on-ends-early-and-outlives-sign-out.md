# A sign-in ended after 4 minutes, and outlived its sign-out

**Found by** an independent test of the console against `oidc-provider`, and by a comparison with the specifications.

| How it showed | Cause | Fix |
|---|---|---|
| Signed out after 238 s | No `prompt=consent`, so no refresh token. The test provider's override hid that | The prompt is sent with `offline_access`, and the override is removed |
| One slow answer, or one failure of UserInfo, ended the sign-in | The rotated token was discarded, and the old one used again | The node awaits the token endpoint for 60 s, and remembers each successor until the client has used it. The CLI repeats a renewal at the same node |
| A duplicated tab signed both out | Each used the same token | Tabs renew under one lock, and share the grant |
| The next person was signed in as the previous one | The provider's session remained, and the refresh token stayed valid | Each sign-in has `max_age=0`. The center records the sign-out, refuses that token, and revokes it if the provider offers that, which this one does not by default |
| No warning before the end; buttons of a former role | The failure was ignored, and the session read once | A banner, also in the cancel dialogs. The session is read every 10 s |

**Cost.** Every sign-in asks for credentials. A replaced refresh token works at its node until the client has used the successor, for at most 12 hours. A bearer token stays valid for its remaining minutes after the sign-out.

**Not fixed.** If a node stops between the provider's rotation and its own answer, the user signs in again.

**Test.** `SignOnTest.staysSignedInThroughFaultsOfTheProviderUntilTheSignOut`.

# A dispatcher approved her own request with her local token

**Found by** an independent test of the console.

**Cause.** The manual gives each person single sign-on and a local token for cancels. Their names differ, so they counted as two people.

**Fix.** Requester and approver must both use single sign-on, or both a local token. Anything else is an override, with its alert. Naming the token after the person would have relied on every administrator, and not covered existing tokens.

**Cost.** With single sign-on, a program's request is approved with a local token.

**Test.** `SignOnTest.staysSignedInThroughFaultsOfTheProviderUntilTheSignOut`.

# An OpenADR secret of 0.1.0 is a `dispatcher` until the secrets are rotated

**Found by** a review of the [roles](../least-privilege.md). The manual of 0.1.0 made the grid operator's secret with `token create iso --role dispatcher`, so it opens the operator API.

**Why the token cannot be recognized.** That command also makes a person's token. The claims of both are an identifier, a name, a role and an expiry, and the name is free text.
The token endpoint of 0.1.0 recorded nothing. Two clusters, one with a person `iso` and one with a grid operator `iso`, can have the same log.

| Other evidence | Why it does not decide |
|---|---|
| The principal has written an OpenADR object | A person who ran the manual's example with their own token has too. |
| The token is exchanged at `/auth/token` after the upgrade | The same. A cut-off region would not learn of it either. |
| The token is used for OpenADR only | 0.1.0 promised that it is valid on the operator API too, so a grid operator's program may use both. |

A wrong guess takes the cancel away from a dispatcher in an emergency. What can be recognized is confined: each access token has an OpenADR role.
The remedy is to issue a secret with `--role openadr` and revoke the old one.

**Resolution.** The upgrade that [splits the secrets](../site-secrets.md) ends every earlier token, so none has to be recognized. `ReleasedAccessTest` first required a 403 with no step by the operator,
which no input allows. It now requires a 401 after `secret rotate-all` and `secret retire-token`.

**An attempt that was built and dropped.** Every `dispatcher` token that an earlier release had signed with a shared secret got the role `openadr`, and new ones got an identifier of another form. The secret's `cancel-all` was then refused.
But so was that of every person with a token of f5ea7f3c or earlier, also in a cluster of 44df8a5a that had skipped the rotation. A dispatcher who cannot cancel after an upgrade leaves homes curtailed, which is worse than a grid operator who keeps the rights that 0.1.0 gave it.

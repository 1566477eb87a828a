# Least privilege

## The problem

There were three ordered roles, and the lowest read everything. The docs gave Prometheus `viewer` and the grid operator
`dispatcher`, so both read every medical exemption with its reason, and could export each household's readings.

## Options

| Option | Why it was or was not taken |
|---|---|
| Add roles below `viewer`, and change the docs | Tokens issued under the old docs keep leaking until someone replaces them. |
| Invalidate all old tokens | Monitoring and the grid operator's emergency path stop at the upgrade. |
| Permissions inside each token | Old tokens have none, and a route added later would need new tokens. |
| **Roles as sets of permissions, resolved on each request** | Taken. Narrowing `viewer` and `dispatcher` stops the leak for existing tokens, and their documented jobs go on. |

An old OpenADR secret is still a `dispatcher` token, which cannot be told from a person's. It sees which homes are exempt,
without reasons, until it is replaced. Its access tokens are confined to OpenADR.

## Indirect paths

Guarding `GET /v1/exemptions` looked sufficient at first. Reading every use of a reason gave these as well:

- A device's details, the audit log's `detail`, and a region's log of local actions hold the reason itself.
- **The audit hash.** Reasons come from a short list, and the other hashed fields can be read, so a hash confirms a guess.
  Withholding the hash of that entry alone fails, since the next entry's hash covers it. A salted commitment would fix only new
  entries. All hashes are therefore withheld from roles without the reasons, at the price that those cannot verify the chain.
- **Search.** A match on a hidden field reveals it, so searches run on the fields that the caller may read.
- **The import's count of unchanged rows** confirms a guessed reason, so dispatchers cannot import a medical list.
- **An identifier derived from a row's content** would have made imports idempotent for free, and would have been one more hash
  of the reason. Identifiers are random, and the import compares contents.

## Testing every cell

Sending each route with each role would cancel events and move leadership. An unknown query parameter is rejected after
authorization and before the handler, so 400 against 403 tests each cell of the table on real nodes and changes nothing.

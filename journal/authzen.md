# AuthZEN as a translation

## The problem

API gateways speak AuthZEN, and needed an adapter to reach Pemba. The standard ignores unknown fields, which our gateway refuses, and has no tokens, wildcards or conditional answers.

## Options

We built only the first, so there are no figures for the others.

| Option | For and against |
|---|---|
| **Translate to the ordinary calls, over the gateway's loopback** | Keys, limits, memory and the governor apply with no new code. Metrics count the ordinary call, and an action search needs `read-schema` too |
| A service of its own behind the guard | Its own metrics, but each rule on limited keys would be written a second time |
| Translate in the proxy as well | Evaluations would join its batches. The proxy passes HTTP on untouched today, and JSON costs more than a check |

## What needed care

- `encoding/json` matches names without regard to case, so `{"id": "bob", "ID": "ana"}` would have been a check of ana. The body is read as a protobuf Struct, by the decoder that the rest of HTTP uses. That also refuses repeated keys, and integers that would be rounded.
- One item with a bad id fails a whole bulk check, where the standard wants that item alone to fail. Items are validated first, by the API's own function.
- A batch's context is a default for each item, so 35 kB can stand for nine million values. Each item is charged as if it had been sent in full.
- An item's context replaces the batch's whole. Taken literally that drops the token, and the answer could be older than the caller asked. The token is inherited.
- `{"type": "user", "id": "*"}` among the results would read as everybody, bans included. The wildcard goes in the context, with its exceptions.

`/openapi.json` is made from the descriptors that route the calls. The file that authzed-go ships describes services that we do not serve, and lacks ours.

## Details that the manual leaves out

- A misplaced token of SpiceDB's is noticed only in a field with `token` or `zookie` in its name.

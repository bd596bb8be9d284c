# Callers with OIDC tokens

## The problem

Every client needed a static secret, and every node had all the secrets in plain text. A security team expects workloads to use the identity that their platform gives them.

## Decisions

**Where the rules are.** Flags for one issuer and one audience, as OpenFGA has, give every token the same access. A line of the key file already has a name, an access, quotas, reloading and a confirmed revocation, so a rule for tokens is such a line. Nothing outside package `auth` knows of tokens.

**The form of a line.** The obvious form was a secret such as `oidc:ISSUER:SUBJECT` or `sha256:HASH`. A node of version 6 would have taken that public text for the secret itself. So these lines have more than three words, which version 6 refuses.

**Lines do not override each other.** At first the first matching line won, [which let a typo widen access](bugs/mistake-widens-token.md).

**No call waits.** A secret is looked up on the port's loop, several times for a call, and again for each message of a stream. go-oidc fetches an unknown key inside the call, so we use go-jose directly, and fetch on a goroutine.
The first token of a new signing key therefore gets `UNAVAILABLE`. Kubernetes and most issuers publish a key before they use it, so that is rare. The repeated look-ups are also what ends a stream when its token expires, so that needed no code.

**The cache.** It is a fixed table of 4,096 sets of four pointers, with no lock and no sweep. A verdict names the signing keys that it was made with, and lapses when those change. A refusal is cached too, but never in the place of a live token.
Refusals that miss the cache are limited to 200 a second, since anybody can send them to the thread that answers checks. The price is that a flood keeps out new good tokens.

**Outages.** The signing keys are saved in the node's folder. Otherwise a restart during an outage would refuse everybody.

**The Go client** opens a new router for each new token, as the proxy does, and closes the old one two minutes later. Changing the header inside a router would have meant reopening its streams in place.

## Figures

| One look-up, on a busy machine | Time |
|---|---|
| A secret of 48 characters | 102 ns |
| The same, kept as a hash | 339 ns |
| A known token of about 900 characters | 274 ns |
| A token at first sight, with ECDSA | 154 µs |

The aim was that a known token costs no more than a secret, and it costs 170 ns more: it is longer, and the clock must be read. With 1,000 checks a second over TLS, one run each, the median was 418 µs with a secret and 392 µs with a token.

We tried a real kube-apiserver as the issuer, with zed, through a node and a proxy. That covered discovery with its authority and a bearer token, a node's restart while it was down, and a new signing key.

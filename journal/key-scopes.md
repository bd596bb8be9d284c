# Limiting a key by call and type

## The problem

Tried as a new user would, 4706286 had two kinds of key. A front end's read-only key could export everything, and one application could delete another's rows.

## The line

The limits could follow the secret, or stand between it and the access as a fourth field. An outside test had just cut a key file inside a secret, and both are
worse under a cut: the first loses its limits and keeps its secret, and the second makes the list of types a valid secret. So a line still has three fields, and
the access grew a grammar. An older node finds such a line bad, and gives it no key.

A cut secret and a file saved without a final newline can be the same bytes, so no rule is exact. We refuse an unended secret that is the beginning of that key's
last one, or is very short. The first bound was 8 characters. Tests in three of our own packages then failed, with `reader`, `hunter2` and the like, and the README's key is `secret`.
Users will do the same, so it is 6. What is left is a new secret cut after its sixth character, which its own client cannot use, so it is noticed.

## What a type limits

| Option | |
|---|---|
| Resources and subjects | Every key would list `user` and any shared `group`, and could then change the groups |
| **Resources only** | Kept. The schema, which no limited key can write, decides what may be a subject |
| Narrow a filter without a type to the key's types | A backup or an offboarding would succeed with part of the data, and say nothing. It is refused instead |

Answers must pass through other types, or sharing with a company-wide group would not work. We went looking for what else comes out with them, by putting a marker two steps inside
another application's rows. It appeared in traces, in the schema that comes with a trace, in expanded trees, in the error that names a cycle, and in a condition's error
(`no such key: …` quotes stored context). The last two reach a client by six routes: a check, a bulk item, the deprecated bulk item, the inline path, the check stream and lookups.
`TestNoAnswerShowsALimitedKeyTheRowsOfOtherTypes` requires that a read-only key does see the marker on each route that it compares, so that it cannot pass for want of a leak to find.

The rule is applied to messages in the guard, not in each handler, and an unknown method or message is refused. So a new call is closed to limited keys until someone lists it.

## Cost

The inline path knows only the key's name, and looks the key up again for each call. With a limited key, authorizing a check takes 54 ns, against 41 ns at 4706286 (a throwaway benchmark
of just those steps, on a shared machine). A check takes over 10 µs. We did not measure it end to end.

# Input that was accepted and then ignored

Four faults had one shape: something that should have narrowed access was dropped in silence. Each was reproduced on
96acf78 before it was changed.

## JSON

A deletion with `resourceId` for `optionalResourceId` removed every row of the type. Turning off protojson's
`DiscardUnknown` was the obvious fix, and also covers misspelt enum values. It was not enough: grpc-gateway decodes one
JSON value and discards the rest of the body, so one brace too many dropped a limit, and no call reads the query string.
All three are refused now. Unknown fields in gRPC are still skipped: they come from a newer client's generated code, not
from a typing mistake, and protobuf's rules of evolution rely on it.

## Cursors

| Option | Why not, or why |
|---|---|
| Move to the newer snapshot and keep the position | The pages would be the answer at no one snapshot, and could skip and repeat |
| Refuse only a token newer than the cursor | Leaves `fully_consistent` on page 2 of a stale read, which has no token to compare |
| Hash the whole consistency into the query's fingerprint | Voids every cursor already issued, and refuses a session whose token moved but is still met |
| Record the mode in the cursor, and compare tokens by revision | Chosen. The mode is added to the format byte, so a cursor is no longer |

`at_exact_snapshot` of the cursor's own snapshot is accepted after any mode, since the manual recommended it for paging and it
asks for just what is given. A cursor of the first format has no mode. It is judged by the token alone, and refused with
`fully_consistent`, where nothing shows that its first page was.

`fully_consistent` on every page still shows the first page's snapshot. Refusing whenever the log has moved would end
all such paging, as an idle log moves twice a second.

## Keys

A reload was all or nothing, so a typo anywhere kept a removed key. Now each line stands alone. Keeping the old key for a bad line
that still holds its secret would spare that client an outage, but `// old read-write SECRET` and `old readonly SECRET` are
both attempts to take rights away, so it was rejected.

A file that is deleted, or replaced by one that cannot be read, is the same leak. Dropping all keys on any failed read
would turn a shortage of descriptors into an outage. `stat` needs none, so the keys stay exactly while it shows the same file, size and time.

## Arrows

Refusing every arrow that matches nothing would refuse harmless schemas that SpiceDB accepts, such as a partial shared by types
with different parents. Refusing only those written to the right of a `-` misses `view = viewer - blocked` with the typo in `blocked`, in another type, or behind a
userset. So signs are carried through the whole schema, from every permission, since any can be asked for. A dead `.all()`
would widen in a positive position if it were vacuously true. It is false, so it follows the same rule.

The first version asked `Targets` of every arrow. For 3,000 arrows over a relation of 3,000 types that took WriteSchema from 0.04 s to 3.0 s.
Each distinct arrow is now followed once, from the smaller side.

An arrow whose target exists on only some of the types is left alone: that is how mixed parents are modelled.

The rule is not in `Compile`, which also opens stored schemas. For restores there were three ways: refuse, though a backup's checksum
forbids mending it; rewrite the arrow to `nil`, which hides the mistake from `pemba validate`; or mark the write with the header `pemba-restore`.
The last restores exactly what was saved. It also lets the random schemas of the property tests stay as they were.

## Details that the manual leaves out

- Over HTTP, text after a call's only message and a change with no body give status 400. An unset value is written as `null`.
- In a Watch, metadata that an earlier release stored past the limit on nesting has `null` in place of what lies deeper.

- A number from 2^53 up is refused wherever the caveat can read it, except as a `double`. As in SpiceDB, the number 2^63 means the largest `int`, and 2^64 the largest `uint`. JSON is refused if it has an integer that a floating-point number would round, whatever the parameter's type.

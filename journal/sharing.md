# The share dialog, and three writes

## Grants

ExpandPermissionTree gave 393 nodes for 4 grants, with no expiry, and left the caller to work out which leaves were bans.

`Grants` lists relationships, each with its role in the permission. It goes down a level at a time, and visits each set once in each role. Listing every way to a grant was rejected, since diamonds double the ways at each level.
The first way that is found would do for `through`, but could show an expiry that is too early. So a set is visited again when a better way turns up.

The list is no check. A property test holds it to the two things that it does claim: whoever is allowed has a grant, and a whole, unconditional grant with no ban allows until its `expiresAt`.

## One call for three writes

Replacing a relation, deleting an object and requiring a permission could have been three calls. But a real action mixes them: "move this, if she may". So there is one call, a superset of WriteRelationships.

The first two are filters that are *cleared*: the node reads their matches, and the log rejects the proposal if any update has matched one since.

**A wrong guess.** A plain record of updates seemed enough for them. But an undo treats a deletion as a decision about all that its filter matches, found or not. With a plain record, undoing an earlier revocation would have let a deleted user back in.
So the record carries its cleared filters, which needs format 4.

A limited key that lacks a type which can name the object is refused. Deleting only its own share would report success and leave access behind.

## A permission as a precondition

Voters hold no graph, so the node must tell the log what the permission rests on.

| Option | Why not |
|---|---|
| Check, and then write | It is not sound: a revocation can come between |
| Claim every relation that the schema says the permission depends on | Sound, but in a busy cluster some group is always being written, so it would conflict for ever or hold everybody back |
| Claim all that the check read | The check reads hashed lists and the skeleton, and the log compares names. A denial may also read a million groups |
| Claim one shortest proof | Least conflict, but it needs a second judge of cycles through exclusions |

The chosen way rests on monotonicity: a "yes" is never lost by gaining a set that helps, or losing one that hinders. The node goes down through the helping sets that have the subject, and claims that their relationships are not touched.
It goes down through the hindering sets that lack it, and claims that they get no update. Ordinary checks say which is which. The earliest expiry among the first kind bounds the time of the commit.

The price is that a permission under a ban of hundreds of nested groups is refused, since a request may make 1,000 claims.

- A property test disturbs all but the grounds of each allowed check, and asks the reference again.
- A simulation has three regions make changes while eight kinds of revocation, expiry among them, come and go and voters crash. It judges each commit by the reference, at its own snapshot.

Eleven deliberate faults were tried. Two passed the random cases, in exemptions and in `all`, and got cases of their own. Leaving out the grounds, their expiry or the claim on a cleared filter each failed the simulation.

# What a cycle means

## The problem

Relationships may form cycles, and a permission may subtract. SpiceDB walks until depth 50 and returns the first grant or
error to arrive, so on a cycle its answer depends on timing. Every answer here must equal the reference evaluator's, on any
node and with any cache, so a cycle needs one meaning that no order of evaluation can change.

## Options

These were weighed by argument and small cases. Only the last was built, since the choice is one of meaning, not of speed.

| Meaning | Why not |
|---|---|
| A userset met again on the path is false | Right for unions. Through an exclusion, two groups that ban each other give an answer that depends on where the walk began, and a cache then spreads it |
| Refuse schemas in which a permission can depend on its own negation | It refuses ordinary schemas, such as groups with suspended members, whose data has no such cycle |
| Fail any check that meets a cycle through an exclusion | It fails users whom the cycle does not concern, and whether a walk meets it depends on short cuts |
| **The well-founded model** | It is unique, and is the least fixed point where there is no negation. It is undefined only where the answer really depends on its own negation |

## What followed

- Missing context, a failed caveat and a paradox are all one third value. So one solver handles the three, and none of them
  matters once other relationships settle the answer.
- Each exclusion is its own negation. `p = a - (b - p)` is monotone, and could have been given its least fixed point. But with
  `q = b - p` named apart it is undefined, and an engine that inlines permissions must not change answers.
- The reference grounds a check into a circuit and alternates fixed points over it. It has no recursion, memo or early exit
  to get wrong. It costs about 2 µs a group on a busy machine (`go test ./internal/reference -bench .`).
- Of 24,000 random checks (`go test ./internal/randomcase -run Mixed -v`), 66 are paradoxes, so property tests do meet them.

## A wrong guess

The first statement of the semantics had every arrow skip subjects whose type lacks the target. SpiceDB's source shows that
`.all()` is false then, and also when a relationship's caveat is false. Skipping would have allowed more than SpiceDB does.

## Details that the manual leaves out

- The error for a cycle through an exclusion names only its types and relations if the cycle is over 1,000 levels away.
- Two exclusions cancel, so a dead arrow as the `c` of `a - (b - c)` does not widen access, and is accepted.

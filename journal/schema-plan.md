# A preview of a change of schema

## The problem

Dropping one arrow took a user from 200,000 documents to 40, and DiffSchema said only that an expression had changed.

## Options

Only the last was built.

| Option | For and against |
|---|---|
| Evaluate the new schema on a node | It has the fast evaluator, but the skeleton and the homes of rows follow the compiled plan. A new arrow would need both rebuilt for a question |
| Restore a backup into a scratch node, and compare lookups | Exact and quick for each answer, but it needs the whole data set on one machine |
| **Read objects as they are needed, and use the reference evaluator in the command** | It needs nothing new on a node, can sample a cluster of any size, and its reads are governed. It is slow |

## How it is exact

A permission is evaluated only if something that it depends on differs. For each object, the candidates are the subjects of every list that either schema reads from there.
Anybody else has the wildcard's answer. Candidates of one type that are in the same lists, with no caveat, have the same answers, so one of each class is checked.

Three cases would have given a false "no change". With `self`, an object that has no relationships can gain a permission, so an unnamed object is examined too, and no two subjects count as alike.
An answer that is conditional under both schemas may be so on different conditions, so it "may" change. And a sample that shows nothing has its own exit status.

## What it costs

One run on a busy machine, with a million `quillhouse` tuples, dropped `parent->view` from `doc#view`. In its minute it examined 46,453 documents, for 550 CPU-seconds and 1.1 GB. That is 12 ms a document,
where we had guessed under one. We did not profile it. The likely cause is that a user is in 18 groups, so few users share a class, and each class grounds the whole circuit twice.
Grounding once for an object and solving for 64 classes at a time would be the next step.

## Details that the manual leaves out

- `user:*` stands for the users whom only a wildcard reaches. A set such as `team:eng#member` is compared only where a relationship names it. An answer that depends on a request's context "may" change, which counts as a change.
- Exit status 3 includes the removal of a form of subject that could be assumed.
- In a validation file, a subject that no grant names, as with `self` or an exemption from a ban, is listed with the key itself.

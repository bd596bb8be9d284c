# Real ids

## The problem

Applications name users by e-mail address and routes by path, and had to encode both. The rule on ids also catches mistakes, so it could not simply be widened.

## The choice

Syntax now allows the wider set everywhere, and the schema refuses it unless it says `use extended_ids`. Files, cursors and backups therefore need no knowledge of the schema.
A check on the fast path still reads each id once, by the rule of its snapshot. A write or an import reads them twice. We did not time that.

A flag for each type would keep the strict rule for the others, but needs new syntax inside definitions. A way to drop the flag would need a scan of every row, and a conflict rule against writes
and imports in flight. We built neither: the flag is for the whole schema, and stays.

## What had relied on the old rule

| Where | What would have happened |
|---|---|
| A lookup of subjects checked the id `.` to learn what the wildcard gives | A ban on `user:.` would have hidden the wildcard |
| That lookup's merge used `~` as a byte above all ids | It could have skipped an id that has one |
| `*` sorts before every id | `%` and `'` sort before it, so no id may begin with them |
| The text form was cut at its first `@` | `doc:a@b#viewer@user:c` would not parse |
| An import asks the schema once for each form of row, without its ids | Only the first row of a form would have been judged |
| A file's context began at its first `{` | An id with braces would have been read as part of it |

Letters beyond ASCII are still refused. One name can be spelt in two ways there, and a ban on one would miss the other.

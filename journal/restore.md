# A restore that is one commit, and tokens that outlive it

## The problem

A restore wrote the schema with `nil` permissions, the rows, and then the real schema. That kept it from allowing too much, and we
took that for enough. On 4706286, with three regions and 5 million rows, a deletion sent 2 s into a restore was acknowledged, and
the row came back. With the command killed, `/healthz` gave 200, status said that nothing was wrong, checks denied, and a backup saved 0 rows.
The stand-in schema was also printed by our own code, which broke on a parameter named `expiration`.

## Options

None but the last was built: the others fail on a case that needs no measuring.

| Option | Verdict |
|---|---|
| Stage with no schema, and commit one record of both. An empty cluster refuses checks by itself | An application that writes its schema as it starts would open an empty cluster. Shares are laid out by the plan at staging, so all would be rewritten. And every reader of the log would need the new kind |
| A flag in the placement | Writes do not conflict with a placement, so one prepared before the flag could commit after it |
| A flag as a new field of the checkpoint | The voters' state, the feed, the store's timeline and its transfer would each need a new format |
| **A mark at the start of the Schema record's text** | Chosen. It is already in all those places, and whatever was prepared before it conflicts with it |

The first plan ended the restore with a second proposal. A command killed between the two would leave rows with no way on but to
resume that backup. So the leader adds the unmarked Schema record in the same Raft entry as the Import: three lines, and no new kind. The snapshot between them
is still marked, and is refused like the earlier ones. An empty backup stages one empty part, and needs no path of its own.

Failing health checks has a cost: a balancer then gives `pemba restore` no node, and `pemba local` would wait for ever to restart such a
cluster. So health has a status for the import service alone, which `pemba local` asks for.

The header `pemba-restore` is gone. The property tests wrote their random schemas, dead arrows and all, through it, and now call the writer
directly. The comparison with SpiceDB draws again when a schema has one.

## Tokens

A backup holds no keys, and those of earlier releases never will, so an old token's MAC cannot be checked. It need not be: any snapshot of the
new cluster is as fresh as a token that the backup holds, so forging one gains nothing.

Accepting them is not enough, which the request for them did not foresee. Applications keep the later of two tokens by revision. An old token of
revision 1,000,000 would beat every token of the new cluster, so a session would never see its own revocations.

| Option | Verdict |
|---|---|
| Treat old tokens as `fully_consistent`, like SpiceDB's | Safe, but nearly every check leaves the region, just after a disaster |
| Start the new log at the backup's revision | Revisions are dense in the log, the store and the feed, and the log exists before the restore |
| **Add the backup's revision to those in tokens** | Chosen. One addition a token. The offset also alters the cluster's name in them, so no token is read with the wrong one |

So status and metrics show lower revisions than tokens do in a restored cluster.

## Resuming what has finished

A successful import removed its notes, so `--resume --overwrite` then started a new one, and undid revocations. Keeping the notes would not help a
job that is retried in a new container, and refusing to resume without them would break scripts that always pass the flag. So the first 10 bytes of a
load's name now depend on its rows alone, and a resumed run with no notes asks for any load that starts so. The cost falls on a script that always
passes `--resume` and means to import the same file again: it is told that nothing was changed.

## The two protocols stay

A stream could be one part and a load. But loads void each other's audits, while streams, with their fingerprints, commit side by side. Sixteen commands of
20,000 rows at once took 4.0 s and started again 27 times; the same as streams took 0.75 s. Nodes must also answer a 4706286 coordinator's verification
during an upgrade, so that code could not go yet. To join them, an auditor would have to check other imports against its index.

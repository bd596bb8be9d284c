# Writes grew a halo without bound

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** A halo of 2 MiB grew to 80 MiB under `--memory 32MiB`, with no warning and `pemba_halo_cut` at 0.

**Cause.** The bound was tested only when an object was entered or a list was read, and never for an edit.

**Fix.** Once the table is past its budget, a list that would grow is dropped, and the halo counts as cut. The contexts of pending edits count too. The warning comes whenever the halo is first cut.

**Test.** `TestWritesDoNotGrowAHaloPastItsBudget` fails without the fix.

# Deleted groups kept their labels, which took the halo's memory

State: fixed.

Found by an independent tester (a model), working on wide cells.

**How it showed.** In a cell with homes, short-lived groups were made and deleted. Every halo then lacked room, and checks fell from several hundred a second to under 25, until the nodes were restarted.

**Cause.** A node kept a label for each group that had ever had a link.

**Fix.** The cell makes its labels afresh, in [generations](../home-generations.md). A node begins one once its labels have grown by half.

**Cost.** See that page.

**Test.** `TestDeletedGroupsLoseTheirLabels`.

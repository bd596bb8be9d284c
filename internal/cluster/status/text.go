package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// Print writes the report as a table, followed by the voters that can be stopped and by its problems.
func (r *Report) Print(out io.Writer) error {
	fmt.Fprintf(out, "Revision %d, led by %s, as seen from %s.\n\n", r.Revision, cmp.Or(r.Leader, "no known voter"), r.SeenFrom)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tNAME\tSTATE\tREVISION\tCELL\tSLOTS\tLAG\tCHECKS/S\tP99\tWRITES/S\tREFUSED/S\tDISK\tVERSION")
	const blanks = "\t\t\t\t\t\t\t\t\t\n"
	lag := func(millis int64) string {
		if r.LagUnknown {
			return unknown
		}
		return fmt.Sprintf("%d ms", millis)
	}
	for _, region := range r.Regions {
		for _, v := range region.voters() {
			if v.Reachable {
				fmt.Fprintf(table, "%s\t%s\t%s\t%d\t\t\t%s\t\t\t\t\t\t%s\n", region.Name, v.Name, v.Condition, v.Revision, lag(v.LagMillis), v.Version)
			} else {
				fmt.Fprintf(table, "%s\t%s\t%s\t"+blanks, region.Name, v.Name, v.Condition)
			}
		}
		for _, n := range region.Nodes {
			if !n.Reachable {
				fmt.Fprintf(table, "%s\t%s\t%s\t"+blanks, region.Name, n.Name, n.Condition)
				continue
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%s\t%.0f\t%.2f ms\t%.0f\t%.0f\t%d MiB\t%s\n",
				region.Name, n.Name, n.Condition, n.Revision, n.Cell, n.Slots, lag(n.LagMillis),
				n.ChecksPerSecond, n.P99Millis, n.WritesPerSecond, n.RefusalsPerSecond, n.StoreBytes>>20, n.Version)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, sentence := range r.Stops {
		fmt.Fprint(out, "\n", sentence)
	}
	if ages := r.backupAges(); len(ages) > 0 {
		fmt.Fprintf(out, "\nThe continuous backup is %v behind.", slices.Min(ages).Round(100*time.Millisecond))
	}
	if r.Layout != "" {
		fmt.Fprint(out, "\n", r.Layout)
	}
	if r.ClusterID != "" {
		fmt.Fprintf(out, "\nThe cluster's ID is %s.", r.ClusterID)
	}
	if r.Upgrade != "" {
		fmt.Fprint(out, "\n", r.Upgrade)
	} else if r.Format != 0 {
		fmt.Fprintf(out, "\nThe cluster has format %d.", r.Format)
	}
	fmt.Fprintln(out)
	if len(r.Problems)+len(r.Warnings) == 0 {
		fmt.Fprintln(out, "\nNothing is wrong.")
	}
	printList(out, "What is wrong:", r.Problems)
	printList(out, "What needs a look:", r.Warnings)
	return nil
}

func printList(out io.Writer, heading string, items []string) {
	if len(items) > 0 {
		fmt.Fprintln(out, "\n"+heading)
	}
	for _, item := range items {
		fmt.Fprintln(out, "  -", item)
	}
}

// backupAges has one for each node that a continuous backup has called. The one that it called last has the least.
func (r *Report) backupAges() (ages []time.Duration) {
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			if n.BackupAgeSeconds > 0 {
				ages = append(ages, n.BackupAge())
			}
		}
	}
	return ages
}

// Plot draws the benchmark's figures as SVG, on standard output.
//
//	plot seconds run.json "60=node killed" "120=leader killed"
//	plot capacity "Checks a second at p99 ≤ 10 ms" "10=45000=40 nodes" "50=200000=200 nodes"
//
// The first draws each region's seconds from a report that `pemba bench --json` wrote. Marks are placed by
// the seconds since the warm-up began, which is the run's --start. The second draws checks a second
// against cores, beside a line that grows in proportion from the first point.
package main

import (
	"errors"
	"fmt"
	"os"
)

const usage = `usage: plot seconds REPORT.json [SECOND=LABEL ...]
       plot capacity TITLE CORES=CHECKS[=LABEL] [CORES=CHECKS[=LABEL] ...]`

func main() {
	picture, err := draw(os.Args[1:])
	if err == nil {
		_, err = fmt.Print(picture)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func draw(args []string) (string, error) {
	switch {
	case len(args) >= 2 && args[0] == "seconds":
		return drawSeconds(args[1], args[2:])
	case len(args) >= 3 && args[0] == "capacity":
		return drawCapacity(args[1], args[2:])
	}
	return "", errors.New(usage)
}

// Command pemba runs and operates the Pemba permission service.
package main

import (
	"os"
	_ "time/tzdata" // A container may have no time zones of its own, for TZ to name.

	"quillhouse.example/pemba/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }

// Command pemba runs and operates the Pemba permission service.
package main

import (
	"os"

	"quillhouse.example/pemba/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }

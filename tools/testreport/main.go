// Command testreport reads the output of "go test -json", and prints what plain "go test" would have printed.
// It fails if a test failed, or if a test was skipped for a reason that the given file does not list.
//
//	go test -json ./... | go run ./tools/testreport .ci/skips.txt
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: go test -json ... | testreport ALLOWED-SKIPS")
	}
	allowed, err := os.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if err := report(os.Stdin, parseSkips(string(allowed)), os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// skips holds the reasons for which a test may be skipped. Each is a part of what the test prints.
type skips []string

func parseSkips(text string) skips {
	var reasons skips
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			reasons = append(reasons, line)
		}
	}
	return reasons
}

// allow reports whether a test gave one of the reasons, in its package's output.
func (s skips) allow(test string, output []event) bool {
	return slices.ContainsFunc(output, func(line event) bool {
		return line.Test == test && slices.ContainsFunc(s, func(reason string) bool { return strings.Contains(line.Output, reason) })
	})
}

// event is one line of "go test -json". Test is empty in an event of the whole package.
type event struct{ Action, Package, Test, Output string }

// report prints a line for each package, and the output of each test that did not pass.
func report(in io.Reader, allowed skips, out io.Writer) error {
	var problems []error
	held := map[string][]event{} // Each package's output so far, less that of the tests that have passed.
	for decoder := json.NewDecoder(in); ; {
		var e event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return errors.Join(problems...)
		} else if err != nil {
			return err
		}
		ended := e.Action == "pass" || e.Action == "skip" || e.Action == "fail"
		switch {
		case e.Action == "build-output":
			fmt.Fprint(out, e.Output)
		case e.Action == "output":
			held[e.Package] = append(held[e.Package], e)
		case ended && e.Test == "":
			printPackage(out, held[e.Package], e.Action == "fail")
			delete(held, e.Package)
			if e.Action == "fail" {
				problems = append(problems, fmt.Errorf("%s failed", e.Package))
			}
		case e.Action == "skip" && !allowed.allow(e.Test, held[e.Package]):
			problems = append(problems, fmt.Errorf("%s: %s was skipped for a reason that is not allowed", e.Package, e.Test))
		case e.Action == "pass":
			held[e.Package] = slices.DeleteFunc(held[e.Package], func(line event) bool { return line.Test == e.Test })
		}
	}
}

// printPackage prints all that is held of a package that failed, and of any other only the last line, its verdict.
func printPackage(out io.Writer, lines []event, failed bool) {
	if !failed {
		lines = lines[max(len(lines)-1, 0):]
	}
	for _, line := range lines {
		fmt.Fprint(out, line.Output)
	}
}

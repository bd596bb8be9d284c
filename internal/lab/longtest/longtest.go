// Package longtest keeps long tests out of a plain "go test", so that a newcomer's first run takes minutes.
//
// PEMBA_TESTS=all runs every test. A test that is selected with -run also runs, however long it is.
// A package with long tests says which they are in a file of its own, longtests_test.go:
//
//	var longTests = longtest.Only("TestAMillionRows")
//
//	func TestMain(m *testing.M)         { longTests.Run(m) }
//	func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
package longtest

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	variable = "PEMBA_TESTS"
	// reporter is the name of the test that calls Report.
	reporter = "TestLongTestsRan"
)

// Set holds the long tests of one package.
type Set struct {
	// names are the long tests, or the short ones if inverted is set.
	names    []string
	inverted bool
	leftOut  bool
}

// Only returns the set of the named tests.
func Only(long ...string) *Set { return &Set{names: long} }

// AllBut returns the set of all tests but the named ones, for a package in which a new test is likely to be long.
// A name such as "TestSeeds/0" makes only that subtest short.
func AllBut(short ...string) *Set { return &Set{names: short, inverted: true} }

// Run runs the package's tests in place of m.Run, without the long ones unless they were asked for.
func (s *Set) Run(m *testing.M) int {
	flag.Parse()
	run, skip := flag.Lookup("test.run").Value, flag.Lookup("test.skip").Value
	given := filter{run: run.String(), skip: skip.String()}
	chosen, err := s.narrow(given, os.Getenv(variable))
	if err != nil {
		log.Fatal(err)
	}
	s.leftOut = chosen != given
	_, _ = run.Set(chosen.run), skip.Set(chosen.skip) // A string flag takes any value.
	return m.Run()
}

// Report skips its test if long tests were left out, so that the run shows it and CI can refuse it.
// It fails if a test that is named as short is gone, since the short run would then check less than it claims.
func (s *Set) Report(t *testing.T) {
	t.Helper()
	// The go command notes only what is read during a test. Without this, it would take a short run's cached
	// result for that of a full run.
	_ = os.Getenv(variable)
	gone, err := s.missingFrom(".")
	if err != nil {
		t.Fatal(err)
	}
	if s.inverted && len(gone) > 0 {
		t.Fatalf("longtests_test.go names short tests that this package lacks: %s", strings.Join(gone, ", "))
	}
	if s.leftOut {
		t.Skipf("the long tests were left out: set %s=all to run them", variable)
	}
}

// filter holds the values of -run and -skip.
type filter struct{ run, skip string }

// narrow returns the filter to use, given the command line's filter and the value of PEMBA_TESTS.
func (s *Set) narrow(f filter, mode string) (filter, error) {
	switch {
	case mode != "" && mode != "short" && mode != "all":
		return f, fmt.Errorf("%s is %q, but must be short or all", variable, mode)
	case mode == "all" || f.run != "":
	case s.inverted:
		f.run = exactly(slices.Concat(s.names, []string{reporter}))
	case f.skip == "":
		f.skip = exactly(s.names)
	default:
		f.skip += "|" + exactly(s.names)
	}
	return f, nil
}

// exactly returns a pattern for -run or -skip that matches the named tests and subtests, and no others.
func exactly(names []string) string {
	patterns := make([]string, len(names))
	for i, name := range names {
		patterns[i] = "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	}
	return strings.Join(patterns, "|")
}

// missingFrom returns the set's names that no test file in the folder declares.
func (s *Set) missingFrom(dir string) ([]string, error) {
	files, err := filepath.Glob(filepath.Join(dir, "*_test.go"))
	if err != nil {
		return nil, err
	}
	missing := slices.Clone(s.names)
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		missing = slices.DeleteFunc(missing, func(name string) bool {
			test, _, _ := strings.Cut(name, "/")
			return strings.Contains(string(source), "\nfunc "+test+"(")
		})
	}
	return missing, nil
}

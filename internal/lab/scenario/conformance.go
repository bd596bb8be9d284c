package scenario

import (
	"os"
	"path/filepath"
)

// Test is the part of testing.TB that Conformance needs.
type Test interface {
	Helper()
	Skip(args ...any)
	Fatalf(format string, args ...any)
}

// Conformance loads SpiceDB's own test cases from shared/conformance, beside the checkout that the
// test runs in. It skips the test if they are not there.
func Conformance(t Test) []*Scenario {
	t.Helper()
	root, err := os.Getwd()
	if err != nil {
		t.Fatalf("find the checkout: %v", err)
	}
	for ; root != filepath.Dir(root); root = filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
	}
	paths, err := filepath.Glob(filepath.Join(root, "..", "shared", "conformance", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Skip("there are no cases in ../shared/conformance")
	}
	scenarios := make([]*Scenario, len(paths))
	for i, path := range paths {
		if scenarios[i], err = Load(path); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
	}
	return scenarios
}

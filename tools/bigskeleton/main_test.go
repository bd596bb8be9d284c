package main

import "testing"

// The skeleton's own tests have too few objects to fill blocks, or to be read in several flushes.
func TestASkeletonThatIsReadOnAllCoresSavedAndRestoredAnswersRightly(t *testing.T) {
	*tuples, *budgetBytes, *writes, *checkCount, *verified = 1e6, 64, 20_000, 0, 500
	for _, *wide = range []bool{false, true} {
		for _, *dir = range []string{"", t.TempDir()} {
			if wrong := run(); wrong > 0 {
				t.Errorf("with wide links %v and directory %q, %d answers are wrong", *wide, *dir, wrong)
			}
		}
	}
}

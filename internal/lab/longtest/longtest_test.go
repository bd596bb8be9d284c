package longtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The samples run under the go command, because its cache and its reading of patterns are what could go wrong.
func TestWhichTestsRun(t *testing.T) {
	const (
		everything = "PASS TestBig, PASS TestBigger, PASS TestLongTestsRan, PASS TestSeeds, PASS TestSeeds/1, PASS TestSeeds/10"
		withoutBig = "PASS TestBigger, PASS TestSeeds, PASS TestSeeds/1, PASS TestSeeds/10, SKIP TestLongTestsRan"
	)
	for _, c := range []struct{ sample, mode, flag, want string }{
		{"only", "", "", withoutBig},
		{"only", "all", "", everything}, // The run above is in the cache by now.
		{"only", "short", "", withoutBig},
		{"only", "", "-run=TestBig$", "PASS TestBig"},
		{"only", "", "-skip=Seeds", "PASS TestBigger, SKIP TestLongTestsRan"},
		{"allbut", "", "", "PASS TestBig, PASS TestSeeds, PASS TestSeeds/1, SKIP TestLongTestsRan"},
		{"allbut", "all", "", everything},
	} {
		output, err := runSample(t, c.sample, c.mode, c.flag)
		var verdicts []string
		for _, match := range regexp.MustCompile(`--- (\w+): (\S+)`).FindAllStringSubmatch(output, -1) {
			verdicts = append(verdicts, match[1]+" "+match[2])
		}
		slices.Sort(verdicts)
		if got := strings.Join(verdicts, ", "); err != nil || got != c.want {
			t.Errorf("%+v: got %s, %v:\n%s", c, got, err, output)
		}
	}
}

func TestAMisspeltModeIsRefused(t *testing.T) {
	if output, err := runSample(t, "only", "al", ""); err == nil || !strings.Contains(output, "must be short or all") {
		t.Errorf("got %v:\n%s", err, output)
	}
}

func runSample(t *testing.T, sample, mode, flag string) (string, error) {
	cmd := exec.CommandContext(t.Context(), "go", strings.Fields("test -vet=off -v ./testdata/"+sample+" "+flag)...)
	cmd.Env = append(os.Environ(), variable+"="+mode)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestANameThatIsGoneIsFound(t *testing.T) {
	gone, err := AllBut("TestBig", "TestBi", "TestSeeds/1", "TestWeeds/1").missingFrom(filepath.Join("testdata", "only"))
	if want := []string{"TestBi", "TestWeeds/1"}; err != nil || !slices.Equal(gone, want) {
		t.Errorf("got %v, %v, want %v", gone, err, want)
	}
}

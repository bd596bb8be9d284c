package credentials_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/credentials"
)

func issue(t *testing.T, dir string, wantCreated bool) {
	t.Helper()
	if created, err := credentials.Issue(dir); err != nil || created != wantCreated {
		t.Fatalf("Issue = %v, %v; want %v", created, err, wantCreated)
	}
}

func TestRenewalNeedsNoRestartAndABadFileChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		issue(t, dir, true)
		loaded, err := credentials.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		first := loaded.Expires()

		time.Sleep(time.Hour)
		issue(t, dir, false)
		renewed := loaded.Expires()
		if !renewed.After(first) {
			t.Fatalf("still expires at %v after renewal", renewed)
		}

		if err := os.WriteFile(filepath.Join(dir, credentials.MemberFile), []byte("half a cop"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		if got := loaded.Expires(); !got.Equal(renewed) {
			t.Fatalf("a damaged file changed the expiry to %v", got)
		}
	})
}

func TestMismatchedFilesAreNamed(t *testing.T) {
	ours, theirs := t.TempDir(), t.TempDir()
	issue(t, ours, true)
	issue(t, theirs, true)
	if err := os.Rename(filepath.Join(theirs, credentials.MemberFile), filepath.Join(ours, credentials.MemberFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := credentials.Load(ours); err == nil || !strings.Contains(err.Error(), "not valid under ca.crt") {
		t.Errorf("loading another cluster's member: %v", err)
	}
	if err := os.Remove(filepath.Join(ours, credentials.AuthorityKeyFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := credentials.Issue(ours); err == nil || !strings.Contains(err.Error(), "ca.key") {
		t.Errorf("renewing without the authority's key: %v", err)
	}
}

func TestFilesSavedOnWindowsLoad(t *testing.T) {
	dir := t.TempDir()
	issue(t, dir, true)
	for _, name := range []string{credentials.AuthorityFile, credentials.MemberFile} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := credentials.Load(dir); err != nil {
		t.Fatal(err)
	}
}

func TestAFileThatIsCutInsideALaterCertificateIsRefused(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	issue(t, dir, true)
	issue(t, other, true)
	second := must.Get(os.ReadFile(filepath.Join(other, credentials.AuthorityFile)))
	for _, name := range []string{credentials.AuthorityFile, credentials.MemberFile} {
		path := filepath.Join(dir, name)
		first := must.Get(os.ReadFile(path))
		for kept := 1; kept <= len(second); kept++ {
			must.Do(os.WriteFile(path, slices.Concat(first, second[:kept]), 0o600))
			if _, err := credentials.Load(dir); (err == nil) != (kept >= len(second)-1) {
				t.Fatalf("%s with %d of the second certificate's %d bytes: %v", name, kept, len(second), err)
			}
		}
	}
}

package credentials_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/credentials"
)

func TestAnAuthorityThatIsCommentedOutIsWithdrawn(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	issue(t, dir, true)
	issue(t, other, true)
	path := filepath.Join(dir, credentials.AuthorityFile)
	want, kept := must.Get(credentials.ReadAuthorities(path)), string(must.Get(os.ReadFile(path)))
	withdrawn := string(must.Get(os.ReadFile(filepath.Join(other, credentials.AuthorityFile))))
	for _, comment := range []string{"# " + strings.ReplaceAll(withdrawn, "\n", "\n# ") + "\n", "#" + withdrawn, "Each starts with -----BEGIN CERTIFICATE-----.\n"} {
		for _, text := range []string{comment + kept, kept + comment} {
			must.Do(os.WriteFile(path, []byte(text), 0o600))
			if got, err := credentials.ReadAuthorities(path); err != nil || !got.Equal(want) {
				t.Errorf("%v, or other authorities, from:\n%s", err, text)
			}
		}
	}
}

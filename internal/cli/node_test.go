package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/log/voter"
)

func TestTheListOfVotersIsParsedOnceForEachEdit(t *testing.T) {
	var f nodeFlags
	f.configFile = filepath.Join(t.TempDir(), "cluster.yaml")
	for _, addr := range []string{"127.0.0.1:7000", "127.0.0.1:7001"} {
		if err := os.WriteFile(f.configFile, []byte(`voters: [{name: log, region: east, address: "`+addr+`"}]`), 0o600); err != nil {
			t.Fatal(err)
		}
		first, second := f.listedVoters(), f.listedVoters()
		if !slices.Equal(first, []voter.Member{{Name: "log", Region: "east", Addr: addr}}) || &first[0] != &second[0] {
			t.Errorf("the file lists %s, and gave %q or was parsed twice", addr, first)
		}
	}
}

package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/server/teststores"
)

func TestSeedFilesAreJoined(t *testing.T) {
	dir := t.TempDir()
	var paths []string
	for name, text := range map[string]string{
		"users.zed":  "definition user {}",
		"users.yaml": "schemaFile: users.zed",
		"docs.yaml":  "schema: |\n  use expiration\n  definition doc { relation viewer: user with expiration }",
		"teams.yaml": "schema: |\n  // Members leave.\n  use expiration\n  definition team { relation member: user with expiration }",
		"rows.yaml":  "relationships: doc:plan#viewer@user:ana[expiration:2999-01-01T00:00:00Z]",
	} {
		paths = append(paths, filepath.Join(dir, name))
		if err := os.WriteFile(paths[len(paths)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var c teststores.Config
	if err := loadSeeds(&c, paths); err != nil {
		t.Fatal(err)
	}
	if s, err := schema.Compile(c.Schema); err != nil || len(s.Definitions) != 3 || len(c.Relationships) != 1 {
		t.Errorf("%v, with %d relationships and the schema\n%s", err, len(c.Relationships), c.Schema)
	}
}

func TestServeTestingRefusesLimitsThatItWouldNotKeep(t *testing.T) {
	for flags, want := range map[string]string{
		"--max-read-relationships-limit 5000": "always 1000",
		"--max-read-relationships-limit 1000 --skip-release-check --grpc-enabled=false --readonly-grpc-enabled=false": "every port is disabled",
	} {
		var stderr strings.Builder
		if Main(strings.Fields("serve-testing "+flags), io.Discard, &stderr) == 0 || !strings.Contains(stderr.String(), want) {
			t.Errorf("%s: %s", flags, stderr.String())
		}
	}
}

func TestSeedFilesMayRepeatARowAndAreNamedForABadOne(t *testing.T) {
	const first = "schema: |\n  use expiration\n  definition user {}\n  definition doc { relation viewer: user | user with expiration }\n" +
		"relationships: doc:plan#viewer@user:ana"
	for row, want := range map[string]string{
		"doc:plan#viewer@user:ana":                                  "",
		"doc:plan#owner@user:ana":                                   "second.yaml: relationship doc:plan#owner@user:ana",
		"doc:plan#viewer@user:ana[expiration:2999-01-01T00:00:00Z]": "another caveat, context or expiry in",
	} {
		dir := t.TempDir()
		paths := []string{filepath.Join(dir, "first.yaml"), filepath.Join(dir, "second.yaml")}
		for i, text := range []string{first, "relationships: " + row} {
			if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var c teststores.Config
		err := loadSeeds(&c, paths)
		if want == "" && (err != nil || len(c.Relationships) != 1) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("with %s in the second file: %d relationships, and %v", row, len(c.Relationships), err)
		}
	}
}

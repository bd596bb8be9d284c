package auth

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	read  = v1.PermissionsService_CheckPermission_FullMethodName
	write = v1.PermissionsService_WriteRelationships_FullMethodName
)

func save(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expect(t *testing.T, keys *Keyring, header, method string, want codes.Code) {
	t.Helper()
	if _, err := keys.Authorize(header, method); status.Code(err) != want {
		t.Errorf("Authorize(%q, %s) = %v, want %v", header, method, err, want)
	}
}

func TestAuthorize(t *testing.T) {
	keys, err := NewKeyring("direct", save(t, filepath.Join(t.TempDir(), "keys"),
		"\ufeff# Who may call.\r\n\r\n  web \t read-only  reader \r\nadmin read-write writer\n"))
	if err != nil {
		t.Fatal(err)
	}
	expect(t, keys, "Bearer direct", write, codes.OK)
	expect(t, keys, "bearer writer", write, codes.OK)
	expect(t, keys, "Bearer reader", read, codes.OK)
	expect(t, keys, "Bearer reader", write, codes.PermissionDenied)
	expect(t, keys, "Bearer reade", read, codes.PermissionDenied)
	expect(t, keys, "Bearer web", read, codes.PermissionDenied)
	for _, header := range []string{"", "Bearer", "Bearer  ", "direct", "Basic direct"} {
		expect(t, keys, header, read, codes.Unauthenticated)
	}
}

func TestAHashedLineCannotRepeatTheDirectKey(t *testing.T) {
	path := save(t, filepath.Join(t.TempDir(), "keys"), fmt.Sprintf("web check sha256 %X\n", sha256.Sum256([]byte("direct"))))
	if _, err := NewKeyring("direct", path); !strings.Contains(fmt.Sprint(err), "same secret") {
		t.Errorf("got %v", err)
	}
}

func TestBadFileIsRefusedWithoutQuotingIt(t *testing.T) {
	hashed := fmt.Sprintf("sha256 %x\n", sha256.Sum256([]byte("hunter2")))
	for text, cause := range map[string]string{
		"hunter2":                 "line 1: expected",
		"\nweb hunter2 read-only": "line 2: expected",
		"a read-only hunter2\nb read-write hunter2\n":      "same secret",
		"a read-only hunter2\nb read-write " + hashed:      "same secret",
		"a read-only " + hashed + "b read-write hunter2\n": "same secret",
		"a read-write s":                       "cut short",
		"a read-write production-6f1c0e4b9d2a": "cut short",
		"a check: hunter2\n":                   "expected types",
		"a check:* hunter2\n":                  "expected types",
		"a check:doc, hunter2\n":               "expected types",
		"a check:doc, user hunter2\n":          "no space",
		"a check,hunter2 x\n":                  "list of calls",
		"a rate=5 hunter2\n":                   "no calls",
		"a check,rate=0 hunter2\n":             "rate=N",
		"a check,rate=1,rate=2 hunter2\n":      "rate=N",
		"a check,hunter2=5 x\n":                "rate=N",
		"# nothing":                            "no client key",
		strings.Repeat("\n", maxFileBytes+1):   "larger than",
	} {
		_, err := NewKeyring("", save(t, filepath.Join(t.TempDir(), "keys"), text))
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%.40q gave %v, want an error about %q", text, err, cause)
		}
	}
}

func TestKeysChangeWithoutRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := save(t, filepath.Join(t.TempDir(), "keys"), "web read-only old\n")
		keys, err := NewKeyring("", path)
		if err != nil {
			t.Fatal(err)
		}
		go keys.Run(t.Context(), nil, slog.New(slog.DiscardHandler))
		time.Sleep(pollInterval / 2)

		save(t, path, "web read-write n\n")
		time.Sleep(pollInterval)
		expect(t, keys, "Bearer n", read, codes.PermissionDenied) // Half written.

		save(t, path, "web read-write new\n")
		time.Sleep(2 * pollInterval)
		expect(t, keys, "Bearer old", read, codes.PermissionDenied)
		expect(t, keys, "Bearer new", write, codes.OK)

		save(t, path, "")
		time.Sleep(2 * pollInterval)
		expect(t, keys, "Bearer new", read, codes.PermissionDenied)
	})
}

func TestARemovalTakesEffectWhileTheFileGoesOnChanging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := save(t, filepath.Join(t.TempDir(), "keys"), "web read-write old\n")
		keys, err := NewKeyring("", path)
		if err != nil {
			t.Fatal(err)
		}
		go keys.Run(t.Context(), nil, slog.New(slog.DiscardHandler))
		time.Sleep(pollInterval / 2)
		for i := range 10 {
			save(t, path, fmt.Sprintf("web read-write secret-%d\n", i))
			time.Sleep(pollInterval)
			if i > 0 {
				expect(t, keys, "Bearer old", read, codes.PermissionDenied)
			}
			if i > 1 {
				expect(t, keys, fmt.Sprint("Bearer secret-", i-2), read, codes.PermissionDenied)
			}
			if i%2 == 1 {
				expect(t, keys, fmt.Sprint("Bearer secret-", i), write, codes.OK)
			}
		}
	})
}

func TestAKeyFileThatIsCutToNothingIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := save(t, filepath.Join(t.TempDir(), "keys"), "web read-only secret\n")
		keys, err := NewKeyring("", path)
		if err != nil {
			t.Fatal(err)
		}
		go keys.Run(t.Context(), nil, slog.New(slog.DiscardHandler))
		save(t, path, "")
		time.Sleep(3 * pollInterval)
		if e := keys.FileErrors(); !strings.Contains(e.Summary, "no client key") {
			t.Errorf("got %+v", e)
		}
	})
}

func TestRemovalTakesEffectWhateverElseIsWrong(t *testing.T) {
	const stays = "web read-only stays\n"
	for name, c := range map[string]struct {
		text, cause string
		stays       codes.Code
	}{
		"a typo elsewhere":   {"new read-wirte hunter2\n" + stays, "line 1: expected", codes.OK},
		"a wrong comment":    {stays + "// old read-write hunter2", "line 2: expected", codes.OK},
		"a misspelt demote":  {stays + "old readonly hunter2", "line 2: expected", codes.OK},
		"a secret cut short": {stays + "old read-write hunter", "cut short", codes.OK},
		"a repeated secret":  {stays + "new read-write stays\n", "same secret", codes.OK},
		"many bad lines":     {stays + strings.Repeat("x\n", 1000), "line 4: expected", codes.OK},
		"CR line ends":       {"# Keys.\rweb read-only stays\rx", "line 3: expected", codes.OK},
		"too large":          {stays + strings.Repeat("\n", maxFileBytes), "larger than", codes.PermissionDenied},
		"deleted":            {"", "no such file", codes.PermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := save(t, filepath.Join(t.TempDir(), "keys"), stays+"old read-write hunter2\n")
				keys, err := NewKeyring("direct", path)
				if err != nil {
					t.Fatal(err)
				}
				go keys.Run(t.Context(), nil, slog.New(slog.DiscardHandler))
				if save(t, path, c.text); c.text == "" && os.Remove(path) != nil {
					t.Fatal("the file is still there")
				}
				time.Sleep(3 * pollInterval)
				expect(t, keys, "Bearer hunter2", read, codes.PermissionDenied)
				expect(t, keys, "Bearer stays", read, c.stays)
				expect(t, keys, "Bearer stays", write, codes.PermissionDenied)
				expect(t, keys, "Bearer direct", write, codes.OK)
				if e := keys.FileErrors(); e.Count == 0 || !strings.Contains(e.Summary, c.cause) || strings.Contains(e.Summary, "hunter2") || len(e.Summary) > 1000 {
					t.Errorf("got %+v, want an error about %q", e, c.cause)
				}

				save(t, path, stays)
				time.Sleep(3 * pollInterval)
				expect(t, keys, "Bearer stays", read, codes.OK)
				if e := keys.FileErrors(); e != (FileErrors{}) {
					t.Errorf("the mended file has %+v", e)
				}
			})
		})
	}
}

func TestUnreadableFileKeepsItsKeysOnlyIfUnchanged(t *testing.T) {
	path := save(t, filepath.Join(t.TempDir(), "keys"), "web read-only one")
	before := keyFile{}.reread(path)
	if same := before.unreadable(keyFile{}.reread(path).version, syscall.EMFILE); same.text != before.text || same.failure == "" {
		t.Errorf("an unchanged file gave %+v", same)
	}
	if changed := before.unreadable(keyFile{}.reread(save(t, path, "")).version, syscall.EMFILE); changed.text != "" {
		t.Errorf("a changed file gave %+v", changed)
	}
}

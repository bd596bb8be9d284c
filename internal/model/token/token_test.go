package token

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

var (
	ours       = &ident.Cluster{Name: [8]byte{1}, TokenKey: [16]byte{2}}
	theirs     = &ident.Cluster{Name: [8]byte{7: 3}, TokenKey: [16]byte{4}}
	unrestored Lineage
)

func TestLayoutIsWhatToolsRelyOn(t *testing.T) {
	raw, err := base64.RawURLEncoding.DecodeString(unrestored.Encode(ours, Stamp{Revision: 0x0102030405060708}))
	if err != nil || raw[0] != 1 || binary.BigEndian.Uint64(raw[1:9]) != 0x0102030405060708 {
		t.Errorf("got %x, %v", raw, err)
	}
}

func TestDecodeDoesNotAllocate(t *testing.T) {
	text := unrestored.Encode(ours, Stamp{Revision: 42}) + "\n"
	allocations := testing.AllocsPerRun(100, func() {
		if rev, err := unrestored.Decode(ours, text); rev != (Stamp{Revision: 42}) || err != nil {
			t.Errorf("got %d, %v", rev, err)
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	good := unrestored.Encode(ours, Stamp{Revision: 42})
	for text, cause := range map[string]string{
		"":              "garbled",
		"not a token":   "garbled",
		good[:30]:       "garbled",
		good + "AA":     "garbled",
		"Ag" + good[2:]: "newer version",
		unrestored.Encode(theirs, Stamp{Revision: 42}):                          "another cluster",
		unrestored.Encode(&ident.Cluster{Name: ours.Name}, Stamp{Revision: 42}): "forged",
		Cursor{Revision: 42}.Encode(ours):                                       "garbled",
	} {
		_, err := unrestored.Decode(ours, text)
		if err == nil || fault.From(err).Code != codes.InvalidArgument || !strings.Contains(err.Error(), cause) {
			t.Errorf("Decode(%q) = %v, want INVALID_ARGUMENT about %q", text, err, cause)
		}
	}
}

func TestATokenOfAnEpochAfterTheBackupIsCalledLost(t *testing.T) {
	restored, err := unrestored.Then(unrestored.Encode(theirs, Stamp{Revision: 42}))
	if err != nil {
		t.Fatal(err)
	}
	for _, revision := range []tuple.Revision{40, 50} {
		_, err := restored.Decode(ours, unrestored.Encode(theirs, Stamp{Revision: revision, Epoch: 7}))
		if err == nil || fault.From(err).Code != codes.InvalidArgument || !strings.Contains(err.Error(), "writes that were lost") {
			t.Errorf("revision %d gave %v", revision, err)
		}
	}
}

func TestEveryChangedCharacterIsRefused(t *testing.T) {
	token, cursor := unrestored.Encode(ours, Stamp{Revision: 42}), Cursor{Revision: 42, Query: 7, Position: []byte("place")}.Encode(ours)
	for i := range cursor {
		for c := byte('!'); c <= '~'; c++ {
			change := func(s string) string { return s[:i] + string(rune(c)) + s[i+1:] }
			if _, err := DecodeCursor(ours, change(cursor), 7); err == nil && c != cursor[i] {
				t.Fatalf("accepted the cursor %q", change(cursor))
			}
			if i >= len(token) || c == token[i] {
				continue
			}
			if _, err := unrestored.Decode(ours, change(token)); err == nil || errors.Is(err, ErrSpiceDB) {
				t.Fatalf("the token %q gave %v", change(token), err)
			}
		}
	}
}

func TestRecognisesSpiceDBTokens(t *testing.T) {
	for wire, want := range map[string]bool{
		"\x1a\x15\x0a\x131700000000000000000":         true,
		"\x1a\x0e\x0a\x02ab\x12\x08deadbeef":          true,
		"\x08\x02\x12\x02\x08\x07":                    true,
		"\x1a\x15\x0a\x1317000":                       false,
		"\x1a\x00":                                    false,
		"\x1a\x15\x0a\x131700000000000000000\xff\xff": false,
	} {
		text := base64.StdEncoding.EncodeToString([]byte(wire))
		if _, err := unrestored.Decode(ours, text); errors.Is(err, ErrSpiceDB) != want {
			t.Errorf("Decode(%q) = %v", text, err)
		}
	}
}

func TestCursorBelongsToItsQuery(t *testing.T) {
	want := Cursor{Revision: 9, Mode: FullyConsistent, Query: QueryOf(ours, "read", "doc"), Position: bytes.Repeat([]byte{0xff}, 3000)}
	text := want.Encode(ours)
	if got, err := DecodeCursor(ours, text, want.Query); err != nil || got.Revision != 9 || got.Mode != want.Mode || !bytes.Equal(got.Position, want.Position) {
		t.Fatalf("got %v, %v", got, err)
	}
	if _, err := DecodeCursor(ours, text, QueryOf(ours, "readd", "oc")); err == nil || fault.From(err).Code != codes.FailedPrecondition {
		t.Errorf("another query gave %v", err)
	}
	if _, err := DecodeCursor(theirs, text, want.Query); err == nil || fault.From(err).Code != codes.InvalidArgument {
		t.Errorf("another cluster gave %v", err)
	}
}

func TestFirstFormatStillOpens(t *testing.T) {
	if rev, err := unrestored.Decode(ours, "AQAAAAAAAAAqAQAAAAAAAADH-zmj-4zY7g"); rev != (Stamp{Revision: 42}) || err != nil {
		t.Errorf("the token gave %d, %v", rev, err)
	}
	cursor, err := DecodeCursor(ours, "gQAAAAAAAAAqAQAAAAAAAAD5jTDYAgdibnBsYWNlyCDAV-Se7jU", QueryOf(ours, "read", "doc"))
	if err != nil || cursor.Revision != 42 || string(cursor.Position) != "place" {
		t.Fatalf("the cursor gave %v, %v", cursor, err)
	}
	for _, c := range []struct {
		mode  Mode
		rev   tuple.Revision
		meets bool
	}{
		{MinimizeLatency, 0, true},
		{AtLeastAsFresh, 42, true},
		{AtLeastAsFresh, 43, false},
		{AtExactSnapshot, 42, true},
		{AtExactSnapshot, 41, false},
		{FullyConsistent, 0, false}, // Its first page may have been any age.
	} {
		if err := cursor.Meets(c.mode, c.rev); (err == nil) != c.meets {
			t.Errorf("%v of revision %d gave %v", c.mode, c.rev, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(unrestored.Encode(ours, Stamp{Revision: 42}))
	f.Add(Cursor{Revision: 42, Position: []byte("place")}.Encode(ours))
	f.Add("GgQKAmFi")
	f.Fuzz(func(t *testing.T, text string) {
		if rev, err := unrestored.Decode(ours, text); err == nil && rev != (Stamp{Revision: 42}) {
			t.Errorf("%q is a token for revision %d, which was never issued", text, rev)
		}
		if cursor, err := DecodeCursor(ours, text, 0); err == nil && string(cursor.Position) != "place" {
			t.Errorf("%q is the cursor %v, which was never issued", text, cursor)
		}
	})
}

func TestADoubtedRecordHasOnlyTheTokenOfTheEpochThatDoubtsIt(t *testing.T) {
	epochs := Epochs("").Then(Epoch{First: 10, ID: 1}).Then(Epoch{First: 18, ID: 2}).ThenFork(Epoch{First: 20, ID: 3}, 5).ThenFork(Epoch{First: 30, ID: 4}, 0)
	for revision, want := range map[tuple.Revision][2]EpochID{9: {0, 0}, 14: {1, 1}, 15: {1, 3}, 19: {2, 3}, 20: {3, 3}, 29: {3, 3}, 30: {4, 4}} {
		if got := [2]EpochID{epochs.Stamp(revision).Epoch, epochs.Terms().Stamp(revision).Epoch}; got != want {
			t.Errorf("revision %d is of epochs %v in the log and in tokens, want %v", revision, got, want)
		}
	}
}

package router

import (
	"slices"
	"testing"
)

func TestOnlyAMessagesOwnTokenIsFoundHoweverItIsCut(t *testing.T) {
	const stream = `{"result":{"updates":[{"token":"a","changesThrough":{"token":"b"}},"\"changesThrough\":{\"token\":\"c\"}\\"],` +
		`"changesThrough":{"other":"token","token":"first"},"optionalTransactionMetadata":{"token":"d","changesThrough":{"token":"e"}}}}` + "\n" +
		`{"result": {"changesThrough": null, "x": {"token": "f"}}}` + "\n" +
		`{"error":{"changesThrough":{"token":"g"}}}` + "\n" +
		`{"result": {"changesThrough": {"token": "second", "more": ["h"]}} }` + "\n"
	for sizeBytes := 1; sizeBytes < 100; sizeBytes++ {
		f, found := tokenFinder{path: []string{"result", "changesThrough", "token"}}, []string{}
		for piece := range slices.Chunk([]byte(stream), sizeBytes) {
			if token := f.last(piece); token != "" {
				found = append(found, token)
			}
		}
		if !slices.Equal(found, []string{"first", "second"}) {
			t.Fatalf("in pieces of %d bytes, found %q", sizeBytes, found)
		}
	}
}

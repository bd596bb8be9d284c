package front

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func compareHuffman(t *testing.T, encoded []byte) {
	want, wantErr := hpack.HuffmanDecodeToString(encoded)
	if got, err := decodeHuffman(encoded); got.String() != want || (err == nil) != (wantErr == nil) {
		t.Fatalf("%x gave %q and %v, but the library %q and %v", encoded, got, err, want, wantErr)
	}
}

func TestShortTextsDecodeAsInTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 100_000 {
		encoded := make([]byte, i%10)
		_, _ = random.Read(encoded)
		compareHuffman(t, encoded)
	}
}

func FuzzHuffman(f *testing.F) {
	f.Add(hpack.AppendHuffmanString(nil, "2999999u"))
	f.Fuzz(compareHuffman)
}

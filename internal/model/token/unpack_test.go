package token

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func compareUnpack(t *testing.T, text string) {
	var raw [tokenBytes]byte
	want, err := encoding.DecodeString(text)
	valid := err == nil && len(text) == tokenChars && len(want) == tokenBytes
	if ok := unpack(&raw, text); ok != valid || (ok && !bytes.Equal(raw[:], want)) {
		t.Fatalf("%q gave %x and %v, but the library %x and %v", text, raw, ok, want, err)
	}
}

func TestATokenUnpacksAsInTheLibrary(t *testing.T) {
	random, raw := rand.NewChaCha8([32]byte{}), make([]byte, tokenBytes)
	for i := range tokenChars * 256 {
		_, _ = random.Read(raw)
		text := encoding.AppendEncode(nil, raw)
		compareUnpack(t, string(text))
		text[i/256] = byte(i)
		compareUnpack(t, string(text))
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(encoding.EncodeToString(make([]byte, tokenBytes)))
	f.Fuzz(compareUnpack)
}

package front

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

// decodeBoth fails the test if the blocks mean anything else to us than to the library.
func decodeBoth(t *testing.T, blocks [][]byte, valid bool) {
	ours, theirs := decoder{maxBytes: headerTableSize}, hpack.NewDecoder(headerTableSize, nil)
	for i, block := range blocks {
		var got, want opening
		err := ours.decode(block, &got)
		fields, theirErr := theirs.DecodeFull(block)
		if valid && err != nil || err == nil && theirErr != nil && !strings.Contains(theirErr.Error(), "size update") && !strings.Contains(theirErr.Error(), "overflow") {
			t.Fatalf("block %d: %v, and the library says %v", i, err, theirErr)
		}
		if err != nil || theirErr != nil {
			return // They differ on padded integers, and on where a table may be resized.
		}
		for _, f := range fields {
			want.add(new(newField(f.Name, f.Value)))
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("block %d: got %+v, want %+v", i, got, want)
		}
	}
}

func randomBlocks(seed uint64, count int) (blocks [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	names := []string{"", ":path", "authorization", "grpc-timeout", "cookie", "a", "b"}
	for range count {
		if random.IntN(20) == 0 {
			encoder.SetMaxDynamicTableSize([]uint32{0, 32, 100, headerTableSize, headerTableSize}[random.IntN(5)])
		}
		for range 1 + random.IntN(12) {
			value := strings.Repeat(fmt.Sprint([]string{"", "~", "x"}[random.IntN(3)], random.IntN(60)), []int{0, 1, 1, 1, 1, 1, 50, 2000}[random.IntN(1+int(seed%8))])
			_ = encoder.WriteField(hpack.HeaderField{Name: names[random.IntN(len(names))], Value: value, Sensitive: random.IntN(10) == 0})
		}
		blocks = append(blocks, bytes.Clone(block.Next(block.Len())))
	}
	return blocks
}

func TestHeadersDecodeAsTheLibrarysDo(t *testing.T) {
	for seed := range uint64(24) {
		decodeBoth(t, randomBlocks(seed, 300), true)
	}
	// The table is fullest with fields that are empty.
	decodeBoth(t, [][]byte{bytes.Repeat([]byte{0x40, 0, 0}, 300), {0xff, 62}}, true)
}

func FuzzHeaders(f *testing.F) {
	blocks := randomBlocks(3, 3)
	f.Add(blocks[0], blocks[1], blocks[2])
	f.Add([]byte("\x3f\x20\x40\x01a\x01b"), []byte("\xbe\x7e\x01c"), []byte("\xbf"))
	f.Fuzz(func(t *testing.T, a, b, c []byte) { decodeBoth(t, [][]byte{a, b, c}, false) })
}

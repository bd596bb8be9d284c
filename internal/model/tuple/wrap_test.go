package tuple

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzWrapIntegers(f *testing.F) {
	f.Add([]byte(`{"a": [-9007199254740993, "9007199254740993\"", 9007199254740993.5, 18446744073709551613, 1], "b": 99999999999999999999999}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if !json.Valid(text) {
			return
		}
		wrapped := WrapIntegers(text)
		if !json.Valid(wrapped) || !bytes.Equal(WrapIntegers(wrapped), wrapped) || (CheckIntegers(text) == nil && !bytes.Equal(wrapped, text)) {
			t.Errorf("%s gives %s", text, wrapped)
		}
	})
}

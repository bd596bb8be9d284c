package voter

import (
	"cmp"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/log/voter/life"
)

// encodedNames lists the paths of the keys that CBOR gives a type's fields.
func encodedNames(path string, t reflect.Type, within ...reflect.Type) (names []string) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || slices.Contains(within, t) {
		return nil
	}
	within = append(slices.Clip(within), t)
	for f := range t.Fields() {
		tag, options, _ := strings.Cut(f.Tag.Get("cbor"), ",")
		switch name := path + "." + cmp.Or(tag, f.Name); {
		case options == "toarray":
			return nil
		case f.Anonymous:
			names = append(names, encodedNames(path, f.Type, within...)...)
		case f.IsExported():
			names = append(append(names, name), encodedNames(name, f.Type, within...)...)
		}
	}
	return names
}

// A field that is renamed without a tag would be read as zero from an earlier release's disk or message, with no error.
func TestStoredAndSentFieldsKeepTheirNames(t *testing.T) {
	var names []string
	for path, value := range map[string]any{
		"envelope": envelope{}, "snapshot": snapshot{}, "status": Status{}, "note": life.Note{}, "hello": life.Hello{}, "refusal": life.Refusal{},
	} {
		names = append(names, encodedNames(path, reflect.TypeOf(value))...)
	}
	fixed, err := os.ReadFile("testdata/names.txt")
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(fixed)) {
		if !slices.Contains(names, name) {
			t.Errorf("%s is no longer encoded under that name", name)
		}
	}
}

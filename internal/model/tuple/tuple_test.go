package tuple

import (
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"
)

var examples = []string{
	"doc:plan#viewer@user:ana",
	"acme/doc:A/b_c|d-e=f+g#viewer@acme/group:eng#member",
	"doc:plan#viewer@user:*",
	"doc:plan#viewer@user:ana[office]",
	`doc:plan#viewer@user:ana[office:{"floor":3,"note":"a@b#c [expiration:x]"}]`,
	"doc:plan#viewer@user:ana[expiration:2030-01-02T03:04:05.000006Z]",
	`doc:plan#viewer@user:ana[office:{"list":[1,null,{"a":true}]}][expiration:1969-01-01T00:00:00Z]`,
}

func TestTextRoundTrips(t *testing.T) {
	for _, text := range examples {
		if got, err := Parse(" \t" + text + "\r\n"); err != nil || got.String() != text {
			t.Errorf("Parse(%q) = %v, %v", text, got, err)
		}
	}
	if got := MustParse("doc:plan#viewer@user:ana#..."); got != MustParse(examples[0]) {
		t.Errorf("an ellipsis gave %v", got)
	}
	if got := MustParse(examples[0] + "[expiration:1970-01-01T00:00:00Z]"); !got.ExpiredAt(1) {
		t.Error("an expiry at the epoch was taken for none")
	}
}

func TestAContextThatJSONCannotHoldRoundTrips(t *testing.T) {
	for _, value := range []*structpb.Value{structpb.NewNumberValue(math.Inf(-1)), structpb.NewNumberValue(math.NaN()), {}} {
		list := structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{value}})
		for _, text := range []string{"[expiration]", "[office][expiration:2030-01-01T00:00:00Z]"} {
			want := MustParse(examples[0] + text)
			want.Context, _ = EncodeContext(&structpb.Struct{Fields: map[string]*structpb.Value{"limits": list}})
			if got, err := Parse(want.String()); err != nil || got != want {
				t.Errorf("%v came back as %v, %v", want, got, err)
			}
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                    "expected the form",
		"doc:plan@user:ana":                   "expected the form",
		"doc#viewer@user:ana":                 "resource id",
		"doc:*#viewer@user:ana":               "resource id",
		"Doc:plan#viewer@user:ana":            "resource type",
		"doc:plan#ab@user:ana":                "invalid relation",
		"doc:plan#viewer@user:a,b":            "subject id",
		"doc:plan#viewer@user:'007":           "subject id",
		"doc:1.23E+15#viewer@user:ana":        "resource id",
		"doc:plan#viewer@user:1.2E+11":        "a spreadsheet",
		"doc:plan#viewer@user:ana@a,b.com":    "also @ . ~",
		"doc:plan#viewer@user:ana#":           "subject relation",
		"doc:plan#viewer@user:*#member":       "wildcard",
		"doc:plan#viewer@user:ana[office":     "expected ]",
		"doc:plan#viewer@user:ana[]":          "caveat name",
		"doc:plan#viewer@user:ana[office:3]":  "JSON object",
		"doc:a#viewer@user:b[expiration:now]": "invalid expiration",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Parse(%q) = %v, want an error about %q", text, err, cause)
		}
	}
}

// The patterns are those of the API's protobuf definitions.
func TestSyntaxAgreesWithPatterns(t *testing.T) {
	rules := []struct {
		valid    func(string) bool
		pattern  *regexp.Regexp
		maxBytes int
	}{
		{ValidID, regexp.MustCompile(`^[\w/|=+@.~{}-][\w/|=+@.~{}%'-]*$`), MaxIDBytes},
		{PlainID, regexp.MustCompile(`^[a-zA-Z0-9/_|\-=+]+$`), MaxIDBytes},
		{ValidRelation, regexp.MustCompile(`^[a-z][a-z0-9_]{1,62}[a-z0-9]$`), MaxRelationBytes},
		{ValidType, regexp.MustCompile(`^([a-z][a-z0-9_]{1,61}[a-z0-9]/)*[a-z][a-z0-9_]{1,62}[a-z0-9]$`), MaxTypeBytes},
		{ValidCaveat, regexp.MustCompile(`^[a-zA-Z0-9_][a-zA-Z0-9/_|-]{0,127}$`), MaxCaveatBytes},
	}
	pieces := []string{"a", "ab", "abc", "9", "_", "/", "Z", "|", "-", "=", "+", "*", ".", "@", "%", "'", "{~}", ":", "#", " ", "\n", "é", strings.Repeat("x", 61), strings.Repeat("y", 1022)}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var s string
		for range random.IntN(6) {
			s += pieces[random.IntN(len(pieces))]
		}
		for _, rule := range rules {
			if want := len(s) <= rule.maxBytes && rule.pattern.MatchString(s); rule.valid(s) != want {
				t.Fatalf("%q against %v: want %v", s, rule.pattern, want)
			}
		}
	}
}

func TestCheckPathDoesNotAllocate(t *testing.T) {
	tuple := MustParse(examples[1])
	encoded := string(AppendTuple(nil, tuple))
	allocations := testing.AllocsPerRun(100, func() {
		d := NewDecoder(encoded)
		if d.Tuple().Validate() != nil {
			t.Fail()
		}
	})
	if allocations != 0 {
		t.Errorf("decoding and validating made %v allocations", allocations)
	}
}

func TestCodecRoundTripsAndDetectsTruncation(t *testing.T) {
	for i, text := range examples {
		update := Update{Tuple: MustParse(text), Delete: i%2 == 0}
		encoded := string(AppendFilter(AppendUpdate(nil, update), update.Filter()))
		for n := range len(encoded) + 1 {
			d := NewDecoder(encoded[:n])
			gotUpdate, gotFilter := d.Update(), d.Filter()
			whole := n == len(encoded)
			if (d.Finish() == nil) != whole || whole && (gotUpdate != update || gotFilter != update.Filter()) {
				t.Fatalf("%d of %d bytes of %v gave %v, %v, %v", n, len(encoded), update, gotUpdate, gotFilter, d.Err())
			}
		}
		if got, err := DecodePayload(AppendPayload(nil, update.Payload)); err != nil || got != update.Payload {
			t.Errorf("the payload of %v came back as %v, %v", update, got, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range examples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		first, err := Parse(text)
		if year := first.Expires.UTC().Year(); err != nil || year < 0 || year > 9999 {
			return
		}
		if second, err := Parse(first.String()); err != nil || second != first {
			t.Errorf("%q parsed as %v, and that as %v, %v", text, first, second, err)
		}
	})
}

func FuzzDecoder(f *testing.F) {
	for _, text := range examples {
		f.Add(AppendTuple(nil, MustParse(text)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := NewDecoder(string(data))
		first := d.Update()
		if d.Finish() != nil || first.Caveat == "" && first.Context != "" {
			return
		}
		d = NewDecoder(string(AppendUpdate(nil, first)))
		if second := d.Update(); d.Finish() != nil || second != first {
			t.Errorf("%v came back as %v", first, second)
		}
	})
}

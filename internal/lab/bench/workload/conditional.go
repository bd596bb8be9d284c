package workload

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
)

const officeCaveat = `caveat office(address ipaddress, network string, now timestamp, until timestamp) {
	address.in_cidr(network) && now < until
}

`

// conditional is quillhouse with a condition on three in ten of its shares: the caller must be on a
// network, and before a date. Checks carry one of 250 addresses and times, or one time in 50 no context.
func conditional(spec Spec) design {
	d := quillhouse(spec)
	d.schema = officeCaveat + strings.NewReplacer(
		"relation editor: ", "relation editor: user with office | group#member with office | ",
		"relation viewer: ", "relation viewer: user with office | group#member with office | ",
	).Replace(d.schema)

	day := func(n int) string { return time.Date(2030, 1, n, 0, 0, 0, 0, time.UTC).Format(time.RFC3339) }
	d.contexts = make([]map[string]any, 250)
	for i := range d.contexts {
		if i%50 != 0 {
			d.contexts[i] = map[string]any{"address": fmt.Sprintf("10.%d.%d.7", i/2, i), "now": day(i % 28)}
		}
	}
	var stored [1024]string
	for i := range stored {
		arguments := &structpb.Struct{Fields: map[string]*structpb.Value{
			"network": structpb.NewStringValue([]string{"10.0.0.0/8", "10.0.0.0/9", "10.0.0.0/9", "10.0.0.0/10"}[i%4]),
			"until":   structpb.NewStringValue(day(i / 4)),
		}}
		stored[i], _ = tuple.EncodeContext(arguments) // Strings of ASCII always marshal.
	}
	d.payload = func(k tuple.Key, draw uint64) tuple.Payload {
		shared := (k.Relation == "viewer" || k.Relation == "editor") && k.Subject.Type != "org" && k.Subject.ID != tuple.Wildcard
		if !shared || draw%10 >= 3 {
			return tuple.Payload{}
		}
		return tuple.Payload{Caveat: "office", Context: stored[draw/10%uint64(len(stored))]}
	}
	return d
}

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/schema"
)

// pair is the two servers, and the tally of their differences.
type pair struct {
	pemba, spicedb server
	verbose        bool

	// label and where say what the servers hold now, briefly and in full.
	label  string
	where  func() string
	schema *schema.Schema

	outcomes map[codes.Code]int
	listed   map[string]int
	unlisted int
}

// difference is one request and its two replies.
type difference struct {
	*pair
	request      proto.Message
	ours, theirs reply
}

func (p *pair) compare(ctx context.Context, request proto.Message) (ours, theirs reply) {
	d := difference{p, request, p.pemba.call(ctx, request), p.spicedb.call(ctx, request)}
	if d.ours.outcome() == d.theirs.outcome() {
		p.outcomes[d.ours.code]++
	} else if name := d.listedAs(ctx); name == "" {
		p.unlisted++
		if d.print("UNLISTED"); p.verbose {
			fmt.Println(p.where())
		}
	} else if p.listed[name]++; p.verbose {
		d.print(name)
	}
	return d.ours, d.theirs
}

// both makes a request that is not under test.
func (p *pair) both(ctx context.Context, request proto.Message) error {
	for _, s := range []server{p.pemba, p.spicedb} {
		if r := s.call(ctx, request); r.code != codes.OK {
			return fmt.Errorf("%s refused %s: %v", s.conn.Target(), methodOf(request).Name(), r)
		}
	}
	return nil
}

func (d difference) print(heading string) {
	ours, theirs := strings.Split(d.ours.String(), "\n"), strings.Split(d.theirs.String(), "\n")
	only := func(lines, others []string) string {
		return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), " ")
	}
	fmt.Printf("%s (%s): %s %.3000s\n  only Pemba:   %.3000s\n  only SpiceDB: %.3000s\n", heading, d.label,
		methodOf(d.request).Name(), strings.ReplaceAll(render(d.request.ProtoReflect()), "\n", `\n`), only(ours, theirs), only(theirs, ours))
}

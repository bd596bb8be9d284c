package witness

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// record is a small run that kept every promise: a grant, a ban that timed out but was applied, and a swap.
type record struct {
	*Witness
	log []logged
}

func soundRecord(t *testing.T) *record {
	compiled, err := schema.Compile("use expiration\ndefinition user {}" + definitions)
	if err != nil {
		t.Fatal(err)
	}
	const s = time.Second
	at := func(r tuple.Revision) history.Snapshot { return history.Snapshot{Revision: r} }
	grant := []tuple.Update{touch("page:p1#reader@team:t1#member"), touch("team:t1#member@user:w1")}
	ban := []tuple.Update{touch("page:p1#banned@team:t1#member"), touch("team:t2#member@user:w1")}
	swap := []tuple.Update{valueOf(0, "v1")}
	asked, held := question{checkCall, 1, 1}, lease{key: touch("lease:l#holder@user:w0").Key, expires: 10 * s}
	return &record{
		log: []logged{{10, grant}, {11, ban}, {12, swap}},
		Witness: &Witness{
			schema: compiled, result: newResult(),
			writes: []write{
				{updates: grant, sent: 0, done: s, Snapshot: at(10)},
				{updates: ban, sent: 2 * s, done: 10 * s},
				{updates: swap, sent: 20 * s, done: 21 * s, Snapshot: at(12)},
			},
			readings: []reading{
				{question: asked, mode: atLeast, token: at(10), sent: 2 * s, revision: 10, got: []string{readKey(1, 1).String()}},
				{question: asked, mode: noToken, sent: 25 * s, revision: 11},
			},
			swaps: []operation{
				{sent: 20 * s, done: 21 * s, value: firstValue, held: true, next: "v1"},
				{sent: 22 * s, done: 23 * s, value: "v1", held: true},
				{sent: 22 * s, done: 30 * s, value: "v1", held: true, next: "v2", doubtful: true},
			},
			sightings: []sighting{{lease: held, done: 2 * s, revision: 10, held: true}, {lease: held, done: 22 * s, revision: 12}},
		},
	}
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*record)
		want  []verify.Violation
	}{
		"nothing":               {func(*record) {}, nil},
		"lost write":            {func(r *record) { r.log = r.log[:2] }, []verify.Violation{verify.LostWrite}},
		"half a write":          {func(r *record) { r.log[1].updates = r.log[1].updates[:1] }, []verify.Violation{verify.BadWrite}},
		"write applied twice":   {func(r *record) { r.log = append(r.log, logged{13, r.log[1].updates}) }, []verify.Violation{verify.BadWrite}},
		"rejected but applied":  {func(r *record) { r.writes[1].rejected = true }, []verify.Violation{verify.BadWrite}},
		"wrong answer":          {func(r *record) { r.readings[1].got = r.readings[0].got }, []verify.Violation{verify.WrongAnswer}},
		"token ignored":         {func(r *record) { r.readings[0].token.Revision = 11 }, []verify.Violation{verify.StaleSnapshot}},
		"over 5 s stale":        {func(r *record) { r.readings[1].sent = 27 * time.Second }, []verify.Violation{verify.StaleSnapshot}},
		"not fully consistent":  {func(r *record) { r.readings[1].mode = latest }, []verify.Violation{verify.StaleSnapshot}},
		"another snapshot":      {func(r *record) { r.readings[0].mode, r.readings[0].token.Revision = exact, 9 }, []verify.Violation{verify.StaleSnapshot}},
		"stale register":        {func(r *record) { r.swaps[1].value = firstValue }, []verify.Violation{NotLinearizable}},
		"two swaps of a value":  {func(r *record) { r.swaps[2].value, r.swaps[2].doubtful = firstValue, false }, []verify.Violation{NotLinearizable}},
		"lease ended too soon":  {func(r *record) { r.sightings[0].held = false }, []verify.Violation{WrongExpiry}},
		"lease lasted too long": {func(r *record) { r.sightings[1].held = true }, []verify.Violation{WrongExpiry}},
	} {
		t.Run(name, func(t *testing.T) {
			r := soundRecord(t)
			c.spoil(r)
			told := newAcks(r.writes)
			r.judgeLog(r.log, r.writes, told)
			r.judgeLeases(told)
			if err := errors.Join(r.judgeReadings(r.log, told), r.judgeRegisters(r.log)); err != nil {
				t.Fatal(err)
			}
			if got := slices.Collect(maps.Keys(r.result.Violations)); !slices.Equal(got, c.want) {
				t.Errorf("found %v, want %v", r.result.Examples, c.want)
			}
		})
	}
}

func TestALogThatIsCutShortJudgesOnlyWhatItCovers(t *testing.T) {
	r := soundRecord(t)
	if err := r.judgeReadings(r.log[:1], newAcks(r.writes)); err != nil || r.result.Violations[verify.WrongAnswer] == 0 {
		t.Fatalf("the cut changes no answer: %v", err)
	}
	for _, spoilt := range []bool{false, true} {
		if r = soundRecord(t); spoilt {
			r.readings[0].got = nil
		}
		if err := r.judgeByStart(r.log[:1], r.writes); err != nil || len(r.result.Violations) > 0 != spoilt {
			t.Errorf("with a wrong answer before the cut (%v), it found %v: %v", spoilt, r.result.Examples, err)
		}
	}
}

func TestAWrongAnswerToEachFurtherReadIsFound(t *testing.T) {
	allowed := []string{readKey(1, 1).String()}
	for kind, c := range map[string]struct{ right, wrong reading }{
		coverCall:   {reading{got: allowed}, reading{got: allowed, except: allowed}},
		grantsCall:  {reading{got: []string{"page:p1#reader@team:t1#member", "page:p1#reader@user:w0"}}, reading{got: []string{"page:p1#reader@user:w0"}}},
		assumedCall: {reading{}, reading{got: allowed}},
		httpCall:    {reading{got: allowed}, reading{}},
		authzenCall: {reading{got: allowed}, reading{}},
	} {
		for wrong, answer := range []reading{c.right, c.wrong} {
			if kind == coverCall || kind == assumedCall {
				answer.got = append([]string{readKey(0, 1).String()}, answer.got...)
			}
			r := soundRecord(t)
			answer.question, answer.revision = question{kind, 1, 1}, 10
			r.readings = []reading{answer}
			if err := r.judgeReadings(r.log, newAcks(r.writes)); err != nil || len(r.result.Examples) != wrong {
				t.Errorf("of %+v it found %v: %v", answer, r.result.Examples, err)
			}
		}
	}
}

package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

// These tests hold the commands that predict a server to a real one. It gets the same words as JSON, so that they
// share no parser.

func nested(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

var (
	oddIDs = []string{"ana@acme.com", "a.b", "*", "a b", "é", "1E+14", "1.2E+11", "12345.0", "a%20b", "%a", "a'b", "a|b=c+d/e", "{a}", "NULL", `a\b`, "-",
		strings.Repeat("x", 1024), strings.Repeat("x", 1025)}
	oddValues = []string{"null", "true", `"7"`, "7.5", "-7", "1e300", "9007199254740992", "9007199254740993", `"9007199254740993"`, "18446744073709551616",
		`{"a":1,"a":2}`, `"\ud800"`, `"\u0000"`, `"a\\b"`, `"]"`, `"2030-01-01"`, nested(29), nested(30), nested(125), nested(126), nested(127), nested(400),
		`"` + strings.Repeat("x", 4000) + `"`, `"` + strings.Repeat("x", 4200) + `"`, `"` + strings.Repeat("x", 25_100) + `"`}
	oddTimes = []string{"2001-01-01T00:00:00Z", "2999-01-01T00:00:00+05:00", "0000-01-01T00:00:00Z", "9999-12-31T23:59:59-12:00", "1970-01-01T00:00:00Z"}
)

type dice struct{ *rand.Rand }

// either returns the plain text, or now and then an odd one.
func (d dice) either(plain string, odd []string) string {
	if d.IntN(5) > 0 {
		return plain
	}
	return odd[d.IntN(len(odd))]
}

// row is a relationship or a check, whose context is JSON.
type row struct{ resourceType, resourceID, relation, subjectType, subjectID, subjectRelation, caveat, context, expires string }

func rowOf(k tuple.Key) row {
	return row{resourceType: k.Resource.Type, resourceID: k.Resource.ID, relation: k.Relation, subjectType: k.Subject.Type, subjectID: k.Subject.ID, subjectRelation: k.Subject.Relation}
}

func (d dice) oddRow() row {
	return row{resourceType: "page", resourceID: d.either("plan", oddIDs), relation: "reader", subjectType: "user", subjectID: d.either("ana", oddIDs),
		caveat: "seventh", context: fmt.Sprintf(`{"note":%s}`, d.either("1", oddValues))}
}

// oddCheck is mostly of the row.
func (d dice) oddCheck(of row) row {
	of.subjectID, of.caveat, of.expires = d.either(of.subjectID, oddIDs), "", ""
	of.context = d.either(fmt.Sprintf(`{"day":%s,"other":%s}`, d.either("7", oddValues), oddValues[d.IntN(len(oddValues))]), []string{`{}`, `{"day":7,"day":8}`, `{"day":8}`})
	return of
}

func (r row) resource() string { return r.resourceType + ":" + r.resourceID }
func (r row) subject() string {
	return strings.TrimSuffix(r.subjectType+":"+r.subjectID+"#"+r.subjectRelation, "#")
}
func (r row) key() string { return r.resource() + "#" + r.relation + "@" + r.subject() }

func (r row) line() string {
	text := r.key()
	if r.caveat != "" {
		text += "[" + strings.TrimSuffix(r.caveat+":"+r.context, ":") + "]"
	}
	if r.expires != "" {
		text += "[expiration:" + r.expires + "]"
	}
	return text
}

func quoted(text string) string { return string(must.Get(json.Marshal(text))) }

func (r row) ends() string {
	text := fmt.Sprintf(`"resource":{"objectType":%q,"objectId":%s},"subject":{"object":{"objectType":%q,"objectId":%s},"optionalRelation":%q}`,
		r.resourceType, quoted(r.resourceID), r.subjectType, quoted(r.subjectID), r.subjectRelation)
	if r.expires != "" {
		text += `,"optionalExpiresAt":` + quoted(r.expires)
	}
	return text
}

func (r row) contextField() string {
	if r.context == "" {
		return ""
	}
	return `,"context":` + r.context
}

// server is a new node, and a folder for the files that are tried on it.
type server struct {
	t        *testing.T
	api, dir string
}

func newServer(t *testing.T) server {
	return server{t, testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0].API, t.TempDir()}
}

func (s server) post(path, body string) (reply string, ok bool) {
	request := must.Get(http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+s.api+"/v1/"+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+testcluster.Key)
	response, err := http.DefaultClient.Do(request)
	must.Do(err)
	defer response.Body.Close()
	reply = string(must.Get(io.ReadAll(response.Body)))
	if response.StatusCode == http.StatusServiceUnavailable {
		s.t.Fatal(reply)
	}
	return reply, response.StatusCode == http.StatusOK
}

func (s server) load(schema string, rows []row) (reply string, ok bool) {
	if reply, ok = s.post("schema/write", `{"schema":`+quoted(schema)+`}`); !ok {
		return reply, false
	}
	var updates []string
	for _, r := range rows {
		caveat := ""
		if r.caveat != "" {
			caveat = fmt.Sprintf(`,"optionalCaveat":{"caveatName":%q%s}`, r.caveat, r.contextField())
		}
		updates = append(updates, fmt.Sprintf(`{"operation":"OPERATION_CREATE","relationship":{%s,"relation":%q%s}}`, r.ends(), r.relation, caveat))
	}
	return s.post("relationships/write", `{"updates":[`+strings.Join(updates, ",")+`]}`)
}

// check returns the list of assertions that a check belongs in, or "" if it is refused.
func (s server) check(r row) (list, reply string) {
	reply, _ = s.post("permissions/check", fmt.Sprintf(`{"consistency":{"fullyConsistent":true},%s,"permission":%q%s}`, r.ends(), r.relation, r.contextField()))
	for list, word := range map[string]string{"assertTrue": "HAS_PERMISSION", "assertFalse": "NO_PERMISSION", "assertCaveated": "CONDITIONAL_PERMISSION"} {
		if strings.Contains(reply, "PERMISSIONSHIP_"+word) {
			return list, reply
		}
	}
	return "", reply
}

// passes saves a file, and runs a command on it.
func (s server) passes(name, text string, args ...string) (bool, string) {
	path, out := filepath.Join(s.dir, name), new(strings.Builder)
	must.Do(os.WriteFile(path, []byte(text+"\n"), 0o600))
	if args[0] == "import" {
		args = append(args, "--endpoint", s.api, "--key", testcluster.Key)
	}
	return Main(append(args, path), out, out) == 0, out.String()
}

// eachSeed wants both outcomes to be common.
func eachSeed(t *testing.T, seeds uint64, test func(server, dice, uint64) (passed bool)) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	outcomes := map[bool]uint64{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { outcomes[test(newServer(t), dice{rand.New(rand.NewPCG(seed, 3))}, seed)]++ })
	}
	if outcomes[true]+outcomes[false] == seeds && min(outcomes[true], outcomes[false]) < seeds/8 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

const pages = `
caveat seventh(day int, note any) { day == 7 && note != 0 }
definition page { relation reader: user with seventh | user:* with seventh | user with seventh and expiration }`

// randomFile returns a random schema and graph, with an odd row first.
func (d dice) randomFile(seed uint64) (schema string, rows, checks []row) {
	c, odd := randomcase.Generate(seed, randomcase.Options{FailingConditions: true}), d.oddRow()
	odd.expires = d.either("", oddTimes)
	rows = []row{odd}
	for _, u := range c.Steps[1].Updates {
		r := rowOf(u.Key)
		if r.caveat = u.Caveat; u.Context != "" {
			r.context = string(must.Get(json.Marshal(must.Get(tuple.DecodeContext(u.Context)).AsMap())))
		}
		rows = append(rows, r)
	}
	if d.IntN(20) == 0 {
		rows = append(rows, odd)
	}
	for _, q := range c.Queries[:6] {
		r := rowOf(tuple.Key{Resource: q.Resource, Relation: q.Permission, Subject: q.Subject})
		if q.Context != nil {
			r.context = string(must.Get(json.Marshal(q.Context)))
		}
		checks = append(checks, r, d.oddCheck(odd))
	}
	return []string{"", "use extended_ids\n"}[d.IntN(2)] + c.Steps[0].Schema.Text + pages, rows, checks
}

func linesOf(rows []row) (text string) {
	for _, r := range rows {
		text += r.line() + "\n"
	}
	return text
}

func TestValidatePassesWhatAServerTakesAndAnswersAsItDoes(t *testing.T) {
	eachSeed(t, 60, func(s server, d dice, seed uint64) bool {
		schema, rows, checks := d.randomFile(seed)
		file := "schema: " + quoted(schema) + "\nrelationships: " + quoted(linesOf(rows))
		reply, isTaken := s.load(schema, rows)
		if passes, said := s.passes("s.yaml", file, "validate"); passes != isTaken {
			s.t.Errorf("%.200s: validate said %.300s, and the server %.300s", rows[0].line(), said, reply)
		}
		for i := 0; i < len(checks) && isTaken; i++ {
			answer, reply := s.check(checks[i])
			assertion := quoted(strings.TrimSuffix(checks[i].key()+" with "+checks[i].context, " with "))
			for _, list := range []string{"assertTrue", "assertFalse", "assertCaveated"} {
				if passes, said := s.passes("s.yaml", fmt.Sprintf("%s\nassertions: {%s: [%s]}", file, list, assertion), "validate"); passes != (list == answer) {
					s.t.Errorf("%s %.200s: validate said %.300s, and the server %.300s", list, assertion, said, reply)
				}
			}
		}
		return isTaken
	})
}

func (s server) importsAsItsDryRunSays(name, text string) bool {
	predicted, prediction := s.passes(name, text, "import", "--dry-run")
	imported, said := s.passes(name, text, "import")
	if predicted != imported {
		s.t.Errorf("%.400s\nthe dry run said %.300s, and the import %.300s", text, prediction, said)
	}
	return imported
}

func TestADryRunPassesWhatAnImportTakes(t *testing.T) {
	eachSeed(t, 60, func(s server, d dice, seed uint64) bool {
		schema, rows, _ := d.randomFile(seed)
		if reply, ok := s.load(schema, nil); !ok {
			s.t.Fatal(reply)
		}
		return s.importsAsItsDryRunSays("rows.txt", linesOf(rows))
	})
}

const pagesModel = `model
  schema 1.1
type user
type page
  relations
    define reader: [user with seventh, user:* with seventh]
condition seventh(day: int, note: string) {
  day == 7 && note != ""
}`

func fgaStore(stored, check row, isAllowed bool) string {
	return fmt.Sprintf("tuples: [{user: %s, relation: reader, object: %s, condition: {name: seventh%s}}]\nmodel: %s\n"+
		"tests: [{check: [{user: %s, object: %s%s, assertions: {reader: %t}}]}]", quoted(stored.subject()), quoted(stored.resource()), stored.contextField(),
		quoted(pagesModel), quoted(check.subject()), quoted(check.resource()), check.contextField(), isAllowed)
}

func TestAnOpenFGAStoreThatPassesIsImportedAndItsTestsHold(t *testing.T) {
	eachSeed(t, 100, func(s server, d dice, _ uint64) bool {
		stored := d.oddRow()
		stored.context = strings.Replace(stored.context, ":1}", `:"a"}`, 1)
		check := d.oddCheck(stored)
		if d.IntN(20) == 0 {
			s.load("definition another {}", nil)
		}
		isAllowed, _ := s.passes("s.fga.yaml", fgaStore(stored, check, true), "validate")
		if !s.importsAsItsDryRunSays("s.fga.yaml", fgaStore(stored, check, isAllowed)) {
			return false
		}
		if answer, reply := s.check(check); answer == "" || (answer == "assertTrue") != isAllowed {
			s.t.Errorf("%.200s with %.200s passes as %t, but the server said %.300s", check.key(), check.context, isAllowed, reply)
		}
		return true
	})
}

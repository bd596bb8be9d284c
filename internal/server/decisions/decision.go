// Package decisions is the decision log: one CloudEvent, on one line of JSON, for each answer that a node gives.
//
// A check only appends to a buffer, and one goroutine writes the buffers to a file. A decision that finds the buffer
// full is dropped, and the log says how many were.
package decisions

import (
	"bytes"
	"encoding/json"
	"strconv"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Outcome is what a caller was told.
type Outcome string

// Listed is the outcome of a lookup, and the three before it are those of a check. Either may have Failed.
const (
	Allowed     Outcome = "allowed"
	Denied      Outcome = "denied"
	Conditional Outcome = "conditional"
	Listed      Outcome = "listed"
	Failed      Outcome = "error"
)

// Decision is a question and its answer. A lookup leaves out the ids that it asks for.
type Decision struct {
	// Method is the call's full name, and Key is the name of the caller's key.
	Method, Key, RequestID string

	Resource   tuple.Object
	Permission string
	Subject    tuple.Subject
	// Context is the request's, as a protobuf. Assumed is the value of wire.AssumeHeader.
	Context, Assumed string
	// Exact says that the caller chose the snapshot, so the answer may be about the past. Replay says
	// that it asked for a trace as well, as `pemba explain` does.
	Exact, Replay bool

	Outcome Outcome
	// Token names the snapshot of the answer.
	Token   string
	Missing []string
	// Results counts what a lookup has sent.
	Results int
	// Failure, if set, makes the outcome Failed. Its message is not logged, since it may quote the context.
	Failure *status.Status
}

// Event is a line of the log, as a reader sees it.
type Event struct {
	ID, Source, Type, Time string
	Data                   struct {
		Key, RequestID                          string
		ResourceType, ResourceID, Permission    string
		SubjectType, SubjectID, SubjectRelation string
		Context                                 json.RawMessage
		Assumed                                 string
		// InputsOmitted says that the request had a context or assumed relationships, which were not logged.
		InputsOmitted bool
		Exact, Replay bool
		Outcome       Outcome
		Token         string
		Missing       []string
		Results       int
		Code, Reason  string
		// Dropped is for the log's own events. A gap of unknown size has none.
		Dropped *int
	}
}

// maxNameBytes is more than any valid id has. It bounds the line of a request that was refused.
const maxNameBytes = 1100

// appendData writes a decision's fields by hand, since reflection would cost more than the check did.
func (d *Decision) appendData(b, inputs []byte) []byte {
	b = appendString(append(b, `"key":`...), d.Key)
	b = appendField(b, `,"requestId":`, d.RequestID)
	b = appendField(b, `,"resourceType":`, d.Resource.Type)
	b = appendField(b, `,"resourceId":`, d.Resource.ID)
	b = appendField(b, `,"permission":`, d.Permission)
	b = appendField(b, `,"subjectType":`, d.Subject.Type)
	b = appendField(b, `,"subjectId":`, d.Subject.ID)
	b = appendField(b, `,"subjectRelation":`, d.Subject.Relation)
	b = appendField(append(b, inputs...), `,"outcome":`, string(d.outcome()))
	b = appendField(b, `,"token":`, d.Token)
	if d.Exact {
		b = append(b, `,"exact":true`...)
	}
	if d.Replay {
		b = append(b, `,"replay":true`...)
	}
	if d.outcome() == Conditional && len(d.Missing) > 0 {
		missing, _ := json.Marshal(d.Missing) // Strings do not fail.
		b = append(append(b, `,"missing":`...), missing...)
	}
	if d.Outcome == Listed {
		b = strconv.AppendInt(append(b, `,"results":`...), int64(d.Results), 10)
	}
	if d.Failure != nil {
		b = appendField(b, `,"code":`, code.Code(d.Failure.Code()).String())
		b = appendField(b, `,"reason":`, fault.ReasonOf(d.Failure))
	}
	return b
}

func (d *Decision) outcome() Outcome {
	if d.Failure != nil {
		return Failed
	}
	return d.Outcome
}

var inputsOmitted = []byte(`,"inputsOmitted":true`)

// inputs returns the fields for the context and the assumed relationships.
func (d *Decision) inputs(wanted bool) []byte {
	switch {
	case d.Context == "" && d.Assumed == "":
		return nil
	case !wanted || len(d.Context) > tuple.MaxRequestContextBytes:
		return inputsOmitted
	}
	var fields bytes.Buffer
	if d.Assumed != "" {
		fields.WriteString(`,"assumed":"` + d.Assumed + `"`) // It is in base64.
	}
	if d.Context != "" {
		context, malformed := tuple.DecodeContext(d.Context)
		text, err := protojson.Marshal(context)
		fields.WriteString(`,"context":`)
		if malformed != nil || err != nil || json.Compact(&fields, text) != nil {
			return inputsOmitted
		}
	}
	return fields.Bytes()
}

func appendField(b []byte, name, value string) []byte {
	if value == "" {
		return b
	}
	return appendString(append(b, name...), value)
}

func appendString(b []byte, text string) []byte {
	text = text[:min(len(text), maxNameBytes)]
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(text) // A string does not fail.
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}

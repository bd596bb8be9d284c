package wire

import "quillhouse.example/pemba/internal/model/tuple"

// Checks is a CheckPermissionRequest or a CheckBulkPermissionsRequest, read without allocating:
// its strings are parts of the message.
type Checks struct {
	// Token is that of at_least_as_fresh, or empty if any recent snapshot will do.
	Token string
	Items []Check
}

// Check is one check of a request.
type Check struct {
	Resource   tuple.Object
	Permission string
	Subject    tuple.Subject
	// Context is an encoded google.protobuf.Struct. Arguments is for the caller to decode it into.
	Context   string
	Arguments map[string]any
	// Encoded is the whole of a bulk request's item.
	Encoded string
}

// Scan reads a request as protobuf libraries write it: each field once, in order. It reports false
// for any other encoding, for tracing, for the other kinds of consistency and for more than maxItems.
// A full decoder must then read the message.
func (c *Checks) Scan(message string, bulk bool, maxItems int) bool {
	m := fields{rest: message}
	consistency := fields{rest: m.take(1)}
	c.Token, c.Items = "", c.Items[:0]
	if consistency.rest != "" && consistency.rest != minimizeLatency {
		zedToken := fields{rest: consistency.take(2)}
		if c.Token = zedToken.take(1); c.Token == "" || zedToken.rest != "" || consistency.rest != "" {
			return false
		}
	}
	if !bulk {
		return c.scanItem(m.rest, 2)
	}
	for len(c.Items) < maxItems && m.rest != "" {
		if item := m.take(2); item == "" || !c.scanItem(item, 1) {
			return false
		}
	}
	return m.rest == ""
}

const minimizeLatency = "\x08\x01"

// scanItem reads the four fields of a check, which have consecutive numbers.
func (c *Checks) scanItem(encoded string, first byte) bool {
	m := fields{rest: encoded}
	key, ok := m.takeKey(first)
	c.Items = append(c.Items, Check{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject, Context: m.take(first + 3), Encoded: encoded})
	return ok && m.rest == ""
}

// ScanWrite reads a WriteRelationshipsRequest as Scan reads a check, and returns its updates and those that are creations.
// It also reports false for one that has no update, or a precondition, metadata, a caveat or an expiry.
// The updates are in the memory of room, if they fit.
func ScanWrite(message string, room []tuple.Update) (updates []tuple.Update, creates []tuple.Key, ok bool) {
	const operationTag, create, remove = 1 << 3, 1, 3 // A touch is 2.
	count := 0
	for m := (fields{rest: message}); m.rest != ""; count++ {
		if m.take(1) == "" {
			return nil, nil, false
		}
	}
	updates = append(room[:0], make([]tuple.Update, count)...)
	for i, m := 0, (fields{rest: message}); i < count; i++ {
		encoded := m.take(1)
		if len(encoded) < 2 || encoded[0] != operationTag || encoded[1] < create || encoded[1] > remove {
			return nil, nil, false
		}
		update := fields{rest: encoded[2:]}
		relationship := fields{rest: update.take(2)}
		u := &updates[i]
		if u.Key, ok = relationship.takeKey(1); !ok || relationship.rest != "" || update.rest != "" {
			return nil, nil, false
		}
		if u.Delete = encoded[1] == remove; encoded[1] == create {
			creates = append(creates, u.Key)
		}
	}
	return updates, creates, ok
}

// takeKey reads a resource, a relation and a subject, which have consecutive numbers. It reports whether those hold nothing else.
func (f *fields) takeKey(first byte) (tuple.Key, bool) {
	resource, relation, subject := fields{rest: f.take(first)}, f.take(first+1), fields{rest: f.take(first + 2)}
	object := fields{rest: subject.take(1)}
	key := tuple.Key{
		Resource: tuple.Object{Type: resource.take(1), ID: resource.take(2)},
		Relation: relation,
		Subject:  tuple.Subject{Object: tuple.Object{Type: object.take(1), ID: object.take(2)}, Relation: subject.take(2)},
	}
	return key, resource.rest == "" && subject.rest == "" && object.rest == ""
}

// fields is what is left of a message.
type fields struct{ rest string }

// take returns the next field if it has the given number and a length below 16 KiB. Otherwise it
// takes nothing, so that whatever it cannot read is left over.
func (f *fields) take(number byte) string {
	const lengthDelimited, more = 2, 0x80
	s := f.rest
	if len(s) < 2 || s[0] != number<<3|lengthDelimited {
		return ""
	}
	start, length := 2, int(s[1])
	if length >= more {
		if len(s) < 3 || s[2] >= more {
			return ""
		}
		start, length = 3, length-more+int(s[2])<<7
	}
	if start+length > len(s) {
		return ""
	}
	f.rest = s[start+length:]
	return s[start : start+length]
}

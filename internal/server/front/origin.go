package front

import "unsafe"

// Origin is equal for the calls of one read that have the same authorization. They had all been sent before the first was
// handled, so whatever is found out then, such as that their key is good or that the node is fresh, holds for each.
type Origin struct {
	conn *conn
	read uint64
	// The authorization is known by its place in memory, which calls share through the table of headers.
	// Comparing its text would take a time that depends on a secret.
	authorization *byte
	length        int
}

func (c *conn) originOf(authorization string) Origin {
	return Origin{c, c.reads, unsafe.StringData(authorization), len(authorization)}
}

// Origin may be called only until the inline handler returns.
func (call *Call) Origin() Origin { return call.conn.originOf(call.authorization) }

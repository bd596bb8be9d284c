package checkstream

import (
	"encoding/binary"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A client may send a node that has set CancellationsHeader a notice, in place of a message's
// queries. It lists the IDs of queries whose callers have gone, which are still replied to. The node
// acts on it before it reads the next message, so it cannot end a later query with the same ID.
// It ends only those that have begun to wait, so the client repeats it until their replies come.
//
// noticeMark begins a notice. It is a number in a longer form than any ID is written in.
const noticeMark = "\x80\x00"

// AppendCancelled adds an ID to a notice, which may be empty.
func AppendCancelled(notice []byte, id uint64) []byte {
	if len(notice) == 0 {
		notice = append(notice, noticeMark...)
	}
	return binary.AppendUvarint(notice, id)
}

// ReadNotice visits the IDs of what follows a message's clock, if that is a notice. It returns the
// queries, which a notice has none of.
func ReadNotice(body string, cancel func(id uint64)) (queries string, _ error) {
	ids, isNotice := strings.CutPrefix(body, noticeMark)
	if !isNotice {
		return body, nil
	}
	for d := tuple.NewDecoder(ids); d.Len() > 0; {
		id := d.Uvarint()
		if d.Err() != nil {
			return "", ErrMalformed
		}
		cancel(id)
	}
	return "", nil
}

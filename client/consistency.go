package client

import (
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// consistently makes a standard call at a snapshot that honours both a token and FullyConsistent. The call returns
// the token of the snapshot that answered it.
//
// A request can state only one of the two, and the newest snapshot may lack a write that was lost. So with both, the
// call is made again with the two tokens joined, and one node judges them together.
func consistently(token Token, fully bool, call func(*v1.Consistency) (Token, error)) error {
	if fully {
		newest, err := call(wire.Latest())
		if err != nil || token == "" {
			return err
		}
		token = Join(token, newest)
	}
	var at *v1.Consistency
	if token != "" {
		at = wire.AtLeast(&v1.ZedToken{Token: string(token)})
	}
	_, err := call(at)
	return err
}

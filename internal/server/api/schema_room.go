package api

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/platform/budget"
)

// Rooms asks every node of the cluster for its budget's MostBytes. That is zero for a node that has not told.
type Rooms func(context.Context) (bytesByName map[string]int, _ error)

// roomCheck refuses a schema that some node could not prepare within its memory limit. Once a schema
// is in the log, every node must prepare it, at each start too. It serves all attempts of one write.
type roomCheck struct {
	ownBytes int
	all      func() (map[string]int, error)
}

// schemaRooms is what the nodes can spare for a schema.
type schemaRooms struct {
	own *budget.Budget
	all Rooms
}

func (r schemaRooms) newCheck(ctx context.Context) roomCheck {
	return roomCheck{r.own.MostBytes(), sync.OnceValues(func() (map[string]int, error) { return r.all(ctx) })}
}

// require asks the other nodes only if the smallest possible one would lack the room. Nor does it
// for a schema that needs no more than the old one, so that a dead node cannot hold up a revocation.
func (r roomCheck) require(old, next *schema.Schema) error {
	return r.requireBytes(next.PreparingBytes(), old.PreparingBytes())
}

// requireForRestore asks for no more than the schema will take, since a backup cannot be made smaller.
func (r roomCheck) requireForRestore(restored *schema.Schema) error {
	return r.requireBytes(min(restored.HeldBytes(), restored.PreparingBytes()), 0)
}

func (r roomCheck) requireBytes(needed, provenBytes int) error {
	if needed > r.ownBytes {
		return errNoRoomToPrepare(needed, "this one", r.ownBytes)
	}
	if needed <= max(budget.LeastMostBytes(), provenBytes) {
		return nil
	}
	rooms, err := r.all()
	if err != nil {
		return err
	}
	for name, roomBytes := range rooms {
		if roomBytes == 0 {
			err = fault.New(codes.FailedPrecondition, "", "a node needs about %d MiB to prepare this schema, and %s has not said "+
				"that it can spare that; start, upgrade or remove that node, or make the schema smaller", needed>>20, name)
		} else if needed > roomBytes {
			return errNoRoomToPrepare(needed, name, roomBytes)
		}
	}
	return err
}

func errNoRoomToPrepare(needed int, node string, roomBytes int) error {
	return fault.New(codes.ResourceExhausted, "", "a node needs about %d MiB to prepare this schema, and %s can spare %d; "+
		"make the schema smaller, or raise every node's memory limit without raising --memory", needed>>20, node, roomBytes>>20)
}

package lookup

import (
	"encoding/binary"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// order is what decides the order of an ascent's candidates, beside its query and its snapshot. They
// come as the walk finds them until the cut, and from there on as the census lists them.
type order struct {
	kind orderKind
	// cutAt counts the candidates before the cut. These two are set only with notedCut, once it is made.
	isCut bool
	cutAt uint64
}

// orderKind begins every position among resources, and must change with the order of the walk.
// Earlier releases had 1 to 5.
type orderKind byte

const (
	// With fixedCut the snapshot alone decides the cut, so the census passes over expired relationships
	// for nothing, however many they are. A node of version 7 can go on from there.
	fixedCut orderKind = 6 + iota
	// With notedCut the census pays for them. The first page to cut notes that in its positions.
	notedCut
)

func orderAt(at *replica.Snapshot) orderKind {
	if at.Format < format.Level7 {
		return fixedCut
	}
	return notedCut
}

// appendPosition adds the revisions between the first page and the position's own, and the cut if it is noted.
func appendPosition(b []byte, o order, position uint64, sinceFirst tuple.Revision) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(o.kind)), position), uint64(sinceFirst))
	if o.isCut {
		b = binary.AppendUvarint(b, o.cutAt)
	}
	return b
}

// numbersIn returns those that appendPosition wrote after the kind, as far as they are whole.
func numbersIn(position []byte) (numbers []uint64) {
	for rest := position[min(1, len(position)):]; ; {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return numbers
		}
		numbers, rest = append(numbers, number), rest[size:]
	}
}

// RevisionsSinceFirst returns how much later than the first page a position among resources was given.
func RevisionsSinceFirst(position []byte) tuple.Revision {
	if numbers := numbersIn(position); len(numbers) > 1 {
		return tuple.Revision(numbers[1])
	}
	return 0
}

func decodePosition(kind orderKind, encoded string) (o order, position uint64, _ error) {
	if o.kind = kind; encoded == "" {
		return o, 0, nil
	}
	numbers := numbersIn([]byte(encoded))
	if encoded[0] != byte(kind) || len(numbers) == 0 {
		return o, 0, fault.New(codes.InvalidArgument, "INVALID_CURSOR", "the cursor comes from another version of Pemba; start the lookup again")
	}
	if o.isCut = len(numbers) > 2; o.isCut {
		o.cutAt = numbers[2]
	}
	return o, numbers[0], nil
}

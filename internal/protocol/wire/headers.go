package wire

// IdempotencyKey is the header Idempotency-Key, as gRPC metadata spells it.
const IdempotencyKey = "idempotency-key"

// LookedUpAtTrailer is the token of a lookup's snapshot, which no message names if there are no results.
const LookedUpAtTrailer = "pemba-looked-up-at"

// WrittenAtTrailer carries the token of an import or an undo, whose messages have no field for one.
const WrittenAtTrailer = "pemba-written-at"

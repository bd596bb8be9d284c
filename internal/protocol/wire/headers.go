package wire

// IdempotencyKey is the header Idempotency-Key, as gRPC metadata spells it.
const IdempotencyKey = "idempotency-key"

// LookedUpAtTrailer is the token of a lookup's snapshot, which no message names if there are no results.
const LookedUpAtTrailer = "pemba-looked-up-at"

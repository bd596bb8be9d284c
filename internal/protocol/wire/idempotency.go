package wire

// IdempotencyKey is the header Idempotency-Key, as gRPC metadata spells it.
const IdempotencyKey = "idempotency-key"

# Additions to journal/stream-batches.md


Both choices were later replaced: [the proxy](proxy.md) paces its messages, has ready replies sent at once, and compresses large messages.

package change

// EncodeBody returns the bytes with which both a proposal and its record end.
func EncodeBody(b *Body) []byte { return appendBody(nil, b) }

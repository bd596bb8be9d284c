package front

// shortChars is what eight bytes of Huffman's code can hold. A timeout has at most nine.
const shortChars = 12

// shortText is a string that needs no memory of its own.
type shortText struct {
	chars  [shortChars]byte
	length uint8
}

// headerText is a header's name or value. At least one of its two forms is empty.
type headerText struct {
	long  string
	short shortText
}

func textOf[T string | []byte](chars T) (t headerText) {
	if len(chars) > shortChars {
		return headerText{long: string(chars)}
	}
	t.short.length = uint8(copy(t.short.chars[:], chars))
	return t
}

// shortened returns the short form, if the text fits that.
func (t headerText) shortened() headerText {
	if t.long == "" {
		return t
	}
	return textOf(t.long)
}

// String allocates only if its caller keeps a short text.
func (t headerText) String() string {
	if t.long != "" {
		return t.long
	}
	return string(t.short.chars[:t.short.length])
}

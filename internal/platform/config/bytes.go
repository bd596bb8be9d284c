package config

import (
	"fmt"
	"strconv"
	"strings"
)

// Bytes is a size, written as 512MiB, 8Gi or 1.5 GB. It serves as a flag's value too.
type Bytes int64

// Set parses a size. A number alone is refused, because its unit would be a guess.
func (b *Bytes) Set(text string) error {
	units := map[string]float64{
		"b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
		"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	}
	plain := strings.ToLower(strings.TrimSpace(text))
	if strings.HasSuffix(plain, "i") { // as in Kubernetes
		plain += "b"
	}
	digits := strings.TrimRight(plain, "bikmgt")
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	size := number * units[plain[len(digits):]]
	if inRange := size >= 1 && size < 1<<60; err != nil || !inRange {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GB", text)
	}
	*b = Bytes(size)
	return nil
}

// String returns the size in a form that Set reads, or nothing for zero.
func (b Bytes) String() string {
	switch {
	case b == 0:
		return ""
	case b%(1<<20) == 0:
		return fmt.Sprintf("%dMiB", b>>20)
	default:
		return fmt.Sprintf("%dB", b)
	}
}

// Type names the value in a command's help.
func (Bytes) Type() string { return "SIZE" }

// MarshalText is String.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText is Set.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

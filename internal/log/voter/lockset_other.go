//go:build !linux && !darwin

package voter

func bootName() string { return "" }

func networkName() (string, error) { return "", nil }

func fileBirth(string) uint64 { return 0 }

//go:build !linux

package voter

func folderName(string) string { return "" }

func networkName() string { return "" }

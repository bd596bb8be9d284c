// Package e2e holds the tests that use Pemba as its clients and operators do, against whole clusters in real time.
// Most run real processes, through program_test.go.
package e2e

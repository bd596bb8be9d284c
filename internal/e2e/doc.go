// Package e2e holds the tests that use Pemba as its clients do: through the API, against whole
// clusters. Most run in one process; those that use program_test.go run real ones.
package e2e

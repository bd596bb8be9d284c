// Package must lets a test panic at an error that only a broken test could meet.
package must

// Do panics unless the error is nil.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns the value, and panics unless the error is nil.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

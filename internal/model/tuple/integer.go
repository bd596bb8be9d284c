package tuple

// MaxExactInteger is the largest integer that a context can hold as a number. That is a double, and
// beyond this each double stands for several integers.
const MaxExactInteger = 1<<53 - 1

// IntegerKey is the only key of an object that stands for a larger integer in a context. Its value is the digits.
// A bare string would do for a parameter of type int, but would stay a string in one of type any.
const IntegerKey = "\x00integer"

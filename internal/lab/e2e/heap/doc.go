// Package heap tests that a node's calls are charged for the memory that they hold. It is a package of its own because
// it measures the heap of the whole process.
package heap

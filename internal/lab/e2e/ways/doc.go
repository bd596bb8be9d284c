// Package ways has one test, which takes every method through every way in, against each kind of fault.
//
// calls_test.go has a request for each row of the table of methods, ways_test.go the ways in, and faults_test.go the
// faults, with what the manual promises under each.
package ways

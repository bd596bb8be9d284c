// Package reducing holds the messages and the service that reduce a joined token to one.
// scripts/generate-proto.sh makes its other files from proto/pemba/v1.
package reducing

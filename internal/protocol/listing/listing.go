// Package listing holds the messages and the service of covers, filters, counts and grants, and the messages of batched lookups.
// scripts/generate-proto.sh makes its other files from proto/pemba/v1.
package listing

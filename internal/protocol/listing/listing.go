// Package listing holds the messages and the service of covers, filters and counts. scripts/generate-proto.sh
// makes its other files from proto/pemba/v1.
package listing

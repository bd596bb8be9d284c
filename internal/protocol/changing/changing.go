// Package changing holds the messages and the service of the writes that authzed.api.v1 lacks.
// scripts/generate-proto.sh makes its other files from proto/pemba/v1.
package changing

#!/usr/bin/env bash
# Regenerates the packages under internal/protocol that proto/ describes. It needs protoc.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export GOBIN=$work PATH="$work:$PATH"

gateway=github.com/grpc-ecosystem/grpc-gateway/v2
go install google.golang.org/protobuf/cmd/protoc-gen-go github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto
go install "$gateway/protoc-gen-grpc-gateway@$(go list -m -f '{{.Version}}' $gateway)"
go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
go run ./tools/descriptors >"$work/imports"

module=module=$(go list -m)
protoc --descriptor_set_in="$work/imports" --proto_path=proto \
  --go_out="$module:." --go-grpc_out="$module:." --grpc-gateway_out="$module:." --go-vtproto_out="$module,features=marshal+size:." \
  proto/pemba/v1/*.proto

# `make generate` rewrites protocol/halyardv1. It needs buf, and protoc-gen-go and
# protoc-gen-connect-go on the PATH, at the versions in go.mod:
#   go install google.golang.org/protobuf/cmd/protoc-gen-go connectrpc.com/connect/cmd/protoc-gen-connect-go
version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/halyard-exchange/halyard
  - local: protoc-gen-connect-go
    out: .
    opt: module=github.com/halyard-exchange/halyard

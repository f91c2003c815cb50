# Reflection-free encoders and decoders, for the messages that are encoded once
# per request. The control plane's messages use the standard protobuf runtime.
version: v2
plugins:
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=size+marshal+unmarshal_unsafe]
inputs:
  - directory: .
    paths: [internal]
    exclude_paths: [internal/protocol/wire/transfer.proto]
  - directory: .
    paths: [api]
    # Each type brings the types that it contains.
    types: [vireo.v1.Requests, vireo.v1.Objects, vireo.v1.Feed.ReadFeed, vireo.v1.CanaryStatus]

# The default target is the vireo image. The target "examples" holds two stages
# that deploy/helm/example.yaml runs.
ARG GO_IMAGE=docker.io/library/golang:1.26

FROM ${GO_IMAGE} AS build
WORKDIR /source
COPY . .
ENV CGO_ENABLED=0
RUN --mount=type=cache,target=/go/pkg/mod --mount=type=cache,target=/root/.cache/go-build \
    go build -trimpath -ldflags='-s -w' -o /output/ ./cmd/vireo ./examples/go-stage ./examples/http-stage

FROM scratch AS examples
COPY --from=build /output/go-stage /output/http-stage /
USER 65532:65532

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/vireo /vireo
USER 65532:65532
ENTRYPOINT ["/vireo"]

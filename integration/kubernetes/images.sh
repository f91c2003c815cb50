# Builds the images without a registry. The caller has set $state.
# shellcheck shell=bash disable=SC2154

run_buildah() { buildah --root "$state/buildah" --runroot /run/buildah --storage-driver overlay "$@"; }

# build_base_images makes stand-ins for the sandbox image and for golang. The latter
# has a shell, and uses the host's toolchain and caches.
build_base_images() {
  local container
  container=$(run_buildah from scratch)
  run_buildah copy -q "$container" "$(command -v busybox)" /bin/sh
  run_buildah config --user 65535 --entrypoint '["/bin/sh", "-c", "sleep 1d"]' "$container"
  run_buildah commit -q "$container" localhost/pause:dev
  run_buildah copy -q "$container" /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
  run_buildah config --user 0 --entrypoint '[]' --env PATH=/host/GOROOT/bin:/bin --env GOTMPDIR=/source --env GOPROXY=off \
    --env GOMODCACHE=/host/GOMODCACHE --env GOCACHE=/host/GOCACHE "$container"
  run_buildah commit -q "$container" localhost/golang:dev
}

build_images() {
  local options=(--isolation chroot --pull-never --build-arg GO_IMAGE=localhost/golang:dev) name
  for name in GOROOT GOMODCACHE GOCACHE; do options+=(--volume "$(go env $name):/host/$name"); done
  build_base_images
  run_buildah build "${options[@]}" --tag localhost/vireo:dev .
  run_buildah build "${options[@]}" --tag localhost/vireo-examples:dev --target examples .
  mkdir -p "$state/images"
  for name in pause vireo vireo-examples; do
    run_buildah push -q "localhost/$name:dev" "docker-archive:$state/images/$name.tar:localhost/$name:dev"
  done
}

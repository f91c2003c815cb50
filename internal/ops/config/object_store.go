package config

import (
	"cmp"
	"net/url"
	"path"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
)

const (
	objectStoreKey       = "object_store"
	defaultSweepInterval = 30 * time.Second
	// An upload has one interval to get from its last byte to the leader.
	minSweepInterval, maxSweepInterval = 100 * time.Millisecond, time.Hour
)

// ObjectStore says where large payloads and outputs are kept.
type ObjectStore struct {
	URL           string        `yaml:"url,required"`
	MaxPayloadMiB uint32        `yaml:"max_payload_mib,positive"`
	SweepInterval time.Duration `yaml:"sweep_interval,positive"`
}

func (store *ObjectStore) convert() *pb.ObjectStore {
	if store == nil {
		return nil
	}
	return &pb.ObjectStore{
		Url:             store.URL,
		MaxPayloadBytes: cmp.Or(int64(store.MaxPayloadMiB)<<20, pb.MaxObjectBytes),
		SweepIntervalUs: cmp.Or(store.SweepInterval, defaultSweepInterval).Microseconds(),
	}
}

func (v *validator) validateObjectStore(store *pb.ObjectStore) {
	if store == nil {
		return
	}
	v.requireKnownFields(objectStoreKey, store)
	v.require(store.MaxPayloadBytes > pb.MaxPayloadBytes && store.MaxPayloadBytes <= pb.MaxObjectBytes, objectStoreKey+".max_payload_mib",
		"is %d, expected 1 to %d", store.MaxPayloadBytes>>20, pb.MaxObjectBytes>>20)
	v.requireDuration(objectStoreKey+".sweep_interval", store.SweepIntervalUs, minSweepInterval, maxSweepInterval)
	if store.Url != pb.LocalObjectStoreURL {
		v.validateObjectStoreURL(objectStoreKey+".url", store.Url)
	}
}

// validateObjectStoreURL does not quote address, which may hold a credential.
func (v *validator) validateObjectStoreURL(key, address string) {
	const expected = "expected local, s3://BUCKET, gs://BUCKET, azblob://CONTAINER or file:///DIRECTORY"
	parsed, err := url.Parse(address)
	if err != nil {
		v.require(false, key, "is not a URL; "+expected)
		return
	}
	v.require(parsed.User == nil, key, "holds a credential; give that to the nodes in their environment")
	switch parsed.Scheme {
	case "file":
		v.require(parsed.Host == "" && path.IsAbs(parsed.Path) && parsed.RawQuery == "", key,
			"needs an absolute path and no query, such as file:///mnt/vireo")
	case "s3", "gs", "azblob":
		v.require(parsed.Host != "", key, "names no bucket")
		v.require(strings.Trim(parsed.Path, "/") == "", key, "has a path, which the store would ignore; use ?prefix=PATH/")
	default:
		v.require(false, key, "has the scheme %q; "+expected, parsed.Scheme)
	}
	query := parsed.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	isExposed := err == nil && endpoint.Scheme == "http" && !pki.IsLoopbackHost(endpoint.Hostname())
	v.require(!isExposed || query.Get("disable_https") == "true", key, "would send documents unencrypted; use https, or add disable_https=true")
}

func (v *validator) validateObjectStoreChange(current, next *pb.Chain) {
	v.require(current.GetObjectStore() == nil || current.GetObjectStore().GetUrl() == next.GetObjectStore().GetUrl(), objectStoreKey+".url",
		"must remain %q, because the log refers to the objects there", current.GetObjectStore().GetUrl())
	v.require(current.GetRestoreId() == next.GetRestoreId(), "restore_id", "is %d, expected %d", next.GetRestoreId(), current.GetRestoreId())
}

func listObjectStoreSettings(chain *pb.Chain) []setting {
	store := chain.GetObjectStore()
	return []setting{
		{"url", store.GetUrl()},
		{"max_payload_mib", store.GetMaxPayloadBytes() >> 20},
		{"sweep_interval", wire.FromMicroseconds(store.GetSweepIntervalUs())},
	}
}

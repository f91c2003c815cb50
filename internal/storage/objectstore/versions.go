package objectstore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// In an S3 bucket whose versioning is enabled or suspended, a plain delete only adds a delete marker, which hides the
// content. The response says so. From then on the store lists and deletes versions, since no bucket becomes unversioned
// again. That listing includes the keys that a marker hides, so a crash after a plain delete leaves nothing behind.
// A bucket without versioning needs no permission for versions, and no server that implements them.

// versioningProbeName is a key below CLUSTER_ID that is never written.
const versioningProbeName = "versioning-probe"

// s3Versions makes the S3 calls for which the driver has no interface.
type s3Versions struct {
	client            *s3.Client
	bucketName        string
	keyPrefix         string
	isBucketVersioned atomic.Bool
}

// deleteKey erases every version of key. It bypasses the driver, which first calls HeadObject and so needs the permission to read.
func (v *s3Versions) deleteKey(ctx context.Context, key string) error {
	if !v.isBucketVersioned.Load() {
		output, err := v.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &v.bucketName, Key: new(v.keyPrefix + key)})
		if err != nil || !aws.ToBool(output.DeleteMarker) {
			return err
		}
		v.isBucketVersioned.Store(true)
	}
	// A key with more versions than one page holds is listed again by the next sweep.
	versions, _, err := v.listVersions(ctx, key, nil)
	if err != nil {
		return err
	}
	for _, version := range versions {
		if version.key != key {
			continue // key is a prefix of another one
		}
		_, err := v.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &v.bucketName, Key: new(v.keyPrefix + key), VersionId: version.id})
		if err != nil {
			return fmt.Errorf("the bucket has versioning, so erasing an object needs s3:DeleteObjectVersion and no Object Lock: %w", err)
		}
	}
	return nil
}

// objectVersion may be a delete marker. Its key lacks keyPrefix.
type objectVersion struct {
	key string
	id  *string
}

// listVersions returns one page of the versions below prefix, with the delete markers last. nextKeyMarker is nil after
// the last page. The next page omits the remaining versions of this page's last key.
func (v *s3Versions) listVersions(ctx context.Context, prefix string, keyMarker *string) (versions []objectVersion, nextKeyMarker *string, _ error) {
	page, err := v.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &v.bucketName, Prefix: new(v.keyPrefix + prefix), KeyMarker: keyMarker})
	if err != nil {
		return nil, nil, fmt.Errorf("the bucket has versioning, so erasing an object needs s3:ListBucketVersions: %w", err)
	}
	addVersion := func(key, id *string) {
		versions = append(versions, objectVersion{key: strings.TrimPrefix(aws.ToString(key), v.keyPrefix), id: id})
	}
	for _, version := range page.Versions {
		addVersion(version.Key, version.VersionId)
	}
	for _, marker := range page.DeleteMarkers {
		addVersion(marker.Key, marker.VersionId)
	}
	if aws.ToBool(page.IsTruncated) {
		nextKeyMarker = page.NextKeyMarker
	}
	return versions, nextKeyMarker, nil
}

// probeVersioning reports whether the store is a versioned S3 bucket. It fails if it finds one whose versions it cannot erase.
// GetBucketVersioning would need a permission that most deployments have not granted.
func (s *Store) probeVersioning(ctx context.Context) (isVersioned bool, _ error) {
	if s.versions == nil {
		return false, nil
	}
	if s.versions.isBucketVersioned.Load() {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	err := s.versions.deleteKey(ctx, s.clusterID+"/"+versioningProbeName)
	if !s.versions.isBucketVersioned.Load() {
		return false, nil // after a failed probe, the deletion of an object shows the versioning or reports the error
	}
	return true, err
}

// walkErasableKeys is walkKeys, but includes the keys that a delete marker hides.
func (s *Store) walkErasableKeys(ctx context.Context, prefix string, visit func(key string) bool) error {
	isVersioned, err := s.probeVersioning(ctx)
	if err != nil {
		return err
	}
	if !isVersioned {
		return s.walkKeys(ctx, prefix, visit)
	}
	var keyMarker *string
	for {
		pageContext, cancel := context.WithTimeout(ctx, s.stallTimeout)
		versions, nextKeyMarker, err := s.versions.listVersions(pageContext, prefix, keyMarker)
		cancel()
		keys := make([]string, len(versions))
		for index, version := range versions {
			keys[index] = version.key
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if !visit(key) {
				return nil
			}
		}
		if nextKeyMarker == nil {
			return err
		}
		keyMarker = nextKeyMarker
	}
}

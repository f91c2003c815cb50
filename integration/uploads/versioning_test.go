package uploads

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

func (s *s3Server) getClient() (service *s3.Client) {
	require.True(s.tb, s.bucket.As(&service))
	return service
}

// waitForVolumes outlasts the first 15 s of SeaweedFS, in which its second write waits for further volumes.
func (s *s3Server) waitForVolumes() {
	require.NoError(s.tb, s.bucket.WriteAll(s.tb.Context(), "second-probe", make([]byte, 64<<10), nil))
}

func (s *s3Server) setVersioning(status types.BucketVersioningStatus) {
	_, err := s.getClient().PutBucketVersioning(s.tb.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("documents"), VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})
	require.NoError(s.tb, err)
}

// countVersions includes delete markers.
func (s *s3Server) countVersions(prefix string) int {
	page, err := s.getClient().ListObjectVersions(s.tb.Context(), &s3.ListObjectVersionsInput{Bucket: new("documents"), Prefix: &prefix})
	require.NoError(s.tb, err)
	return len(page.Versions) + len(page.DeleteMarkers)
}

// startDenyingProxy returns the store's URL for a caller that may not make the calls with queryParameter.
func (s *s3Server) startDenyingProxy(queryParameter string) string {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.address})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has(queryParameter) {
			http.Error(response, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		forwarder.ServeHTTP(response, request)
	}))
	s.tb.Cleanup(proxy.Close)
	return bucketURLPrefix + proxy.URL
}

func newStoreChain(storeURL string) *pb.Chain {
	return &pb.Chain{ObjectStore: &pb.ObjectStore{Url: storeURL + "&prefix=part/"}}
}

func openStore(t *testing.T, clusterID, storeURL string) *objectstore.Store {
	store, err := objectstore.NewOpener(clusterID, "").GetStore(t.Context(), newStoreChain(storeURL))
	require.NoError(t, err)
	return store
}

func writeObject(t *testing.T, store *objectstore.Store, nonce uint64) objectname.Name {
	name := objectname.Name{Owner: store.GetOwner(0), Nonce: nonce}
	_, err := store.Write(t.Context(), name, strings.NewReader("content"), nil)
	require.NoError(t, err)
	return name
}

func listNames(t *testing.T, store *objectstore.Store) (names []objectname.Name) {
	for name, err := range store.List(t.Context(), store.GetOwner(0)) {
		require.NoError(t, err)
		names = append(names, name)
	}
	return names
}

// The steps share a bucket, whose versioning is absent, enabled and then suspended.
func TestDeletionErasesEveryVersion(t *testing.T) {
	t.Parallel()
	server := startS3Server(t)
	server.waitForVolumes()
	restricted := openStore(t, "restricted", server.startDenyingProxy("versions"))
	require.NoError(t, restricted.Delete(t.Context(), writeObject(t, restricted, 1).String()), "without versioning, no further permission is needed")
	require.Empty(t, listNames(t, restricted))

	store := openStore(t, "cluster", server.url)
	unversioned := writeObject(t, store, 1)
	require.Len(t, listNames(t, store), 1)
	server.setVersioning(types.BucketVersioningStatusEnabled)
	retained, overwritten, hidden := writeObject(t, store, 10), writeObject(t, store, 2), writeObject(t, store, 3)
	writeObject(t, store, overwritten.Nonce)
	require.NoError(t, store.Delete(t.Context(), unversioned.String()))
	require.Equal(t, 1, server.countVersions("part/"+unversioned.String()), "only the longer key with that prefix remains")

	require.NoError(t, server.bucket.Delete(t.Context(), "part/"+hidden.String()))
	server.setVersioning(types.BucketVersioningStatusSuspended)
	writeObject(t, store, overwritten.Nonce)
	restarted := openStore(t, "cluster", server.url)
	require.ElementsMatch(t, []objectname.Name{retained, overwritten, hidden}, listNames(t, restarted))
	for _, name := range []objectname.Name{overwritten, hidden} {
		require.NoError(t, restarted.Delete(t.Context(), name.String()))
	}
	require.Equal(t, []objectname.Name{retained}, listNames(t, restarted))
	require.Equal(t, 1, server.countVersions("part/cluster/"))
}

func TestVersionedBucketWithoutPermissionsIsRefused(t *testing.T) {
	t.Parallel()
	server := startS3Server(t)
	server.waitForVolumes()
	server.setVersioning(types.BucketVersioningStatusEnabled)
	opener := objectstore.NewOpener("cluster", "")
	for queryParameter, permission := range map[string]string{"versions": "s3:ListBucketVersions", "versionId": "s3:DeleteObjectVersion"} {
		storeURL := server.startDenyingProxy(queryParameter)
		require.ErrorContains(t, opener.CheckStore(t.Context(), newStoreChain(storeURL)), permission)
		clusterID := strings.TrimPrefix(permission, "s3:")
		store := openStore(t, clusterID, storeURL)
		name := writeObject(t, openStore(t, clusterID, server.url), 1).String()
		for range 3 {
			require.ErrorContains(t, store.Delete(t.Context(), name), permission)
		}
		require.Equal(t, 2, server.countVersions("part/"+name), "repeated deletions add no further marker")
	}
	require.NoError(t, opener.CheckStore(t.Context(), newStoreChain(server.url)))
	require.Zero(t, server.countVersions("part/cluster/"))
}

func TestExpiredDocumentLeavesAVersionedBucket(t *testing.T) {
	t.Parallel()
	server := startS3Server(t)
	server.setVersioning(types.BucketVersioningStatusEnabled)
	c := startCluster(t, settings{store: fmt.Sprintf("{url: %q, sweep_interval: 500ms}", server.url)})
	c.bucket = server.bucket
	c.submitLarge("team", "retained")
	c.requireResult("team", "retained")
	c.submitLarge("team", "retained") // the payload of a duplicate has the key of the retained objects, and is removed
	c.waitForSweep()
	// A losing attempt can add an output at any time, and a repeated write a version.
	testwait.Until(t, "only the retained objects have versions", func() bool {
		names, payloadCount, versionCount := c.listObjects("team", "retained"), 0, 0
		require.GreaterOrEqual(t, len(names), 3, "the payload and the outputs of both stages are retained")
		for _, name := range names {
			versionCount += server.countVersions(name.String())
			if name.IsPayload() {
				payloadCount++
			}
		}
		return payloadCount == 1 && server.countVersions(names[0].ClusterID) == versionCount
	})
	c.requireResult("team", "retained")
}

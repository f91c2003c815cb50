package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/objectname"
)

func TestListingOfAVersionedBucketCoversEveryPage(t *testing.T) {
	owner := objectname.Owner{ClusterID: "cluster", Cell: 1}
	first, second := objectname.Name{Owner: owner, Nonce: 1}, objectname.Name{Owner: owner, Nonce: 2}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Amz-Delete-Marker", "true")
		var page string
		switch query := request.URL.Query(); {
		case query.Get("prefix") != "part/"+owner.FormatPrefix():
		case query.Get("key-marker") == "part/"+first.String():
			page = fmt.Sprintf("<DeleteMarker><Key>part/%s</Key></DeleteMarker>", second)
		default:
			page = fmt.Sprintf("<Version><Key>part/%[1]s</Key></Version><DeleteMarker><Key>part/%[1]s</Key></DeleteMarker>"+
				"<IsTruncated>true</IsTruncated><NextKeyMarker>part/%[1]s</NextKeyMarker>", first)
		}
		fmt.Fprintf(response, "<ListVersionsResult>%s</ListVersionsResult>", page)
	}))
	defer server.Close()
	require.Equal(t, []objectname.Name{first, second}, listNames(t, openEndpoint(t, server.URL+"&prefix=part/"), 1))
}

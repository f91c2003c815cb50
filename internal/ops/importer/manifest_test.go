package importer

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	pb "example.com/vireo/api/vireov1"
)

func hasNoFile(string) bool { return false }

func TestManifestFormsGiveTheSameDocuments(t *testing.T) {
	const plain = "key,path,size_bytes,option.language\nk1,a.pdf,120000,deu\nk2,\"é, \"\"b\"\".pdf\",,\n"
	const objects = `{"key": "k1", "path": "./a.pdf", "size_bytes": 120000, "options": {"language": "deu"}}` + "%\n\n" + `{"key": "k2", "path": "é, \"b\".pdf", "type": null}`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain.csv": plain, "no extension": plain, "bom.csv": byteOrderMark + plain, "utf16.csv": utf16,
		"crlf.csv": strings.ReplaceAll(plain, "\n", "\r\n"), "cr.csv": strings.ReplaceAll(plain, "\n", "\r"),
		"concatenated.csv": plain + byteOrderMark + plain,
		"spreadsheet.csv":  "sep=;\nScans of 2026;;\n;;\nKey;File Name;Size bytes;Option.language;Remark;\n k1 ;a.pdf;1,20000E+05;deu;x;\n;;;\n\nk2;\"é, \"\"b\"\".pdf\";;;;\n",
		"tabs.tsv":         "key\tpath\tsize_bytes\toption.language\nk1\ta.pdf\t120000.0\tdeu\nk2\t\"é, \"\"b\"\".pdf\"\t\t\n",
		"lines.jsonl":      strings.Replace(objects, "%", "", 1), "array.json": "[\n" + strings.Replace(objects, "%", ",", 1) + "\n]\n",
	} {
		listing, err := ParseManifest(name, []byte(content), "p/", hasNoFile)
		require.NoError(t, err, name)
		require.Equal(t, []Document{
			{Key: "p/k1", Path: "a.pdf", SizeBytes: 120000, Options: map[string]string{"language": "deu"}}, {Key: "p/k2", Path: `é, "b".pdf`},
		}, listing.Documents, name)
	}
}

func TestManifestOfOneColumnKeepsSeparatorsInPaths(t *testing.T) {
	for name, content := range map[string]string{"list.txt": "a,b;c\r\n\r\n\"file\"\r\n", "column.csv": "path\na,b;c\n\"file\"\n"} {
		listing, err := ParseManifest(name, []byte(content), "", hasNoFile)
		require.NoError(t, err)
		require.Equal(t, []Document{{Key: "a,b;c", Path: "a,b;c"}, {Key: "file", Path: "file"}}, listing.Documents, name)
	}
}

func TestManifestNotesWhatItLeavesOut(t *testing.T) {
	listing, err := ParseManifest("m.csv", []byte("Title\nkye,payload\n1,s3://a\n2,s3://a\n"), "", hasNoFile)
	require.NoError(t, err)
	require.Equal(t, []Document{{Key: "s3://a", Payload: "s3://a"}}, listing.Documents)
	require.Regexp(t, `1 lines above the header.*columns \["kye"\].*1 rows that repeat`, strings.Join(listing.Notes, " "))
}

func TestBadManifestNamesItsLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"a.pdf,k1\n":          "found no header",
		"path\ncaf\xe9.pdf\n": "line 2 is not valid UTF-8",
		"p\x00a\x00":          "line 1 has a NUL",
		`{"note": "\udcfc", "payload": "a"}` + "\n" + `{"payload": "M\udcfcller"}`: "line 2: payload has an unpaired surrogate",
		"PK\x03\x04":                          "workbook",
		"title\npath,key\na,k\n\nb,k\n":       `line 5: the key "k" is that of line 3`,
		"path,key\na,b,k\n":                   "line 2: the row has 3 fields",
		"path,key\na\n":                       "line 2: the row has 1 fields",
		"path,key\n\"a,k\nb,k\n":              "line 2: extraneous or missing",
		"path,file\na,b\n":                    `"path" and "file" both`,
		"path,size_bytes\na,1.000\n":          `line 2: size_bytes is "1.000"`,
		"path,key\na,1.23457E+11\n":           "format the column as text",
		"path\ns3://inbox/a.pdf\n":            "column named payload",
		"path,option.a b\na,1\n":              "line 2: ",
		"{\"path\": \"a\"}\n{\"key\": \"k\"}": "line 2: expected either a path or a payload",
		"{\"path\": \"a\"}\n\n{\"path\": \"b": "line 3: unexpected EOF",
		"[{\"path\": \"a\"}\n":                "truncated",
	} {
		_, err := ParseManifest("m.csv", []byte(content), "", hasNoFile)
		require.ErrorContains(t, err, expected, content)
	}
}

func TestDerivedKeysAreValidAndDistinct(t *testing.T) {
	long, keys := strings.Repeat("é", 200), map[string]bool{}
	for _, path := range []string{"a_", "a\xff", "a\xfe", "a\n", "a_ ", long + "1", long + "2"} {
		key := deriveKey(path)
		require.Nil(t, pb.CheckRequestLimits("stream", key, "", 0), path)
		require.False(t, keys[key], key)
		keys[key] = true
	}
	require.Equal(t, `d/"é" 100%.pdf`, deriveKey(`d/"é" 100%.pdf`))
}

func TestManifestKeepsSpacesAndLineEndsThatAreContent(t *testing.T) {
	hasFile := func(path string) bool { return slices.Contains([]string{"a.pdf", " a.pdf"}, path) }
	for content, expected := range map[string][]string{
		"path\n\"a.pdf\"\n\" a.pdf\"\n\" absent.pdf\"\n":     {"a.pdf", " a.pdf", " absent.pdf"},
		"key,path\n1,a.pdf\n2, a.pdf\n3,  b.pdf \n":          {"a.pdf", " a.pdf", "b.pdf"},
		"a.pdf\r\n a.pdf\r\n b.pdf \r\n":                     {"a.pdf", " a.pdf", "b.pdf"},
		"key,payload\r\n1,\"  x\r\ny\nz\r\n\"\r\n2,  x \r\n": {"  x\r\ny\nz\r\n", "  x "},
		"key, payload\n1, x\n2, \" x\"\n":                    {"x", " x"},
		"key\tpayload\n1\t x\n":                              {" x"},
	} {
		listing, err := ParseManifest("files", []byte(content), "", hasFile)
		require.NoError(t, err, content)
		var actual []string
		for _, document := range listing.Documents {
			actual = append(actual, document.Path+document.Payload)
		}
		require.Equal(t, expected, actual, content)
	}
}

func TestNameInAListOfPathsIsNoHeader(t *testing.T) {
	for _, test := range []struct {
		names    []string
		areFiles bool
	}{
		{[]string{"a.pdf", "File, scanned.pdf", "b.pdf"}, false},
		{[]string{"File, scanned.pdf", "b.pdf"}, false},
		{[]string{"a.pdf", "File, scanned.pdf", "Form, scanned.pdf"}, true},
		{[]string{"file", "path;key"}, true},
	} {
		listing, err := ParseManifest("list.txt", []byte(strings.Join(test.names, "\n")), "", func(string) bool { return test.areFiles })
		require.NoError(t, err)
		require.Len(t, listing.Documents, len(test.names), test.names)
	}
}

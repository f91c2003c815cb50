package profile

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// maxSampleCount bounds the untimed first pass, which runs every sample.
const maxSampleCount = 200

// maxSampleBytes ends the loading of samples. The last one may take them past it.
const maxSampleBytes = 1 << 30

// Sample is one document as a client would submit it.
type Sample struct {
	Name      string
	Payload   []byte
	SizeBytes int64
	Type      string
}

// LoadSamples reads the files at or below paths, or a random subset of many. A
// sample's type is its file extension in lower case. Its payload is the file's
// content or, if byReference is set, its absolute path.
func LoadSamples(paths []string, byReference bool) ([]Sample, error) {
	var files []string
	for _, root := range paths {
		found, err := listFiles(root)
		if err != nil {
			return nil, err
		}
		files = append(files, found...)
	}
	if len(files) == 0 {
		return nil, errors.New("found no sample files")
	}
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	var samples []Sample
	for totalBytes := 0; len(samples) < min(len(files), maxSampleCount) && totalBytes < maxSampleBytes; {
		sample, err := loadSample(files[len(samples)], byReference)
		if err != nil {
			return nil, err
		}
		samples, totalBytes = append(samples, sample), totalBytes+len(sample.Payload)
	}
	return samples, nil
}

// listFiles follows symbolic links to files, and skips hidden entries such as .git.
func listFiles(root string) (files []string, err error) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return []string{root}, err
	}
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch isHidden := name != "." && strings.HasPrefix(filepath.Base(name), "."); {
		case err != nil:
			return err
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case isHidden:
			return nil
		}
		path := filepath.Join(root, name)
		info, err := os.Stat(path)
		if err == nil && info.Mode().IsRegular() {
			files = append(files, path)
		}
		return err
	})
	return files, err
}

func loadSample(path string, byReference bool) (Sample, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Sample{}, err
	}
	sample := Sample{Name: path, SizeBytes: info.Size(), Type: strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))}
	switch {
	case byReference:
		path, err = filepath.Abs(path)
		sample.Payload = []byte(path)
	case info.Size() > pb.MaxObjectBytes:
		err = fmt.Errorf("%s has %d bytes, and a payload is limited to %d; pass --by-reference to send each file's path",
			path, info.Size(), pb.MaxObjectBytes)
	default:
		sample.Payload, err = os.ReadFile(path)
	}
	return sample, err
}

package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// ApplyFile returns the edit that gives a chain the policy, object store, stages and streams
// of a cluster file. Stages and streams are matched by name, and tokens and holds are preserved.
func ApplyFile(file *pb.Chain) Edit {
	return func(chain *pb.Chain) error {
		for _, stream := range chain.GetStreams() {
			if findByName(file.GetStreams(), stream.GetName()) < 0 {
				return fmt.Errorf("stream %q is in the cluster but not in the file; a stream cannot be removed, so list it with paused: true", stream.GetName())
			}
		}
		for _, stream := range file.GetStreams() {
			if index := findByName(chain.GetStreams(), stream.GetName()); index >= 0 {
				stream = proto.CloneOf(stream)
				stream.Holds = chain.Streams[index].Holds
				chain.Streams[index] = stream
			} else {
				chain.Streams = append(chain.Streams, stream)
			}
		}
		stages := config.MergeStages(chain, file)
		chain.Stages, chain.ObjectStore = stages, file.GetObjectStore()
		if cmp.Or(chain.GetPolicy(), pb.DefaultPolicy) != cmp.Or(file.GetPolicy(), pb.DefaultPolicy) {
			chain.Policy = file.GetPolicy()
		}
		return nil
	}
}

// PreviewFile returns what ApplyFile would make of chain, or the reason why that is not a valid change.
func PreviewFile(chain, file *pb.Chain) (*pb.Chain, error) {
	applied := proto.CloneOf(chain)
	if err := ApplyFile(file)(applied); err != nil {
		return nil, err
	}
	return applied, config.ValidateChainChange(chain, applied)
}

// RegisterStages returns the edit that adds the new stages of a cluster file to no route, so that their
// workers can join before ApplyFile. It adds none if the rest of the file is not a valid change.
func RegisterStages(file *pb.Chain) Edit {
	return func(chain *pb.Chain) error {
		applied, err := PreviewFile(chain, file)
		if err != nil {
			return err
		}
		chain.Stages = append(chain.Stages, config.ListNewStages(chain, applied.Stages)...)
		return nil
	}
}

// AddToken returns the edit that adds token.
func AddToken(token *pb.Token) Edit {
	return func(chain *pb.Chain) error {
		index := findByName(chain.GetTokens(), token.GetName())
		if index < 0 {
			chain.Tokens = append(chain.Tokens, token)
		} else if !proto.Equal(chain.GetTokens()[index], token) {
			return fmt.Errorf("token %q exists; revoke it or choose another name", token.GetName())
		}
		return nil
	}
}

var errUnknownToken = errors.New("does not exist")

// RevokeToken returns the edit that removes the token called name.
func RevokeToken(name string) Edit {
	return func(chain *pb.Chain) error {
		index := findByName(chain.GetTokens(), name)
		if index < 0 {
			return fmt.Errorf("token %q %w", name, errUnknownToken)
		}
		chain.Tokens = slices.Delete(chain.Tokens, index, index+1)
		return nil
	}
}

func findByName[T interface{ GetName() string }](items []T, name string) int {
	return slices.IndexFunc(items, func(item T) bool { return item.GetName() == name })
}

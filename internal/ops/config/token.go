package config

import (
	"crypto/rand"
	"crypto/sha256"

	pb "example.com/vireo/api/vireov1"
)

// tokenPrefix lets secret scanners recognize a leaked token.
const tokenPrefix = "vireo_"

// GenerateToken returns a new bearer token and its entry for a chain. The
// secret has 128 random bits, so its unsalted hash cannot be reversed.
func GenerateToken(name string, streams []string, isAdmin bool) (secret string, token *pb.Token) {
	secret = tokenPrefix + rand.Text()
	digest := sha256.Sum256([]byte(secret))
	return secret, &pb.Token{Name: name, Sha256: digest[:], Streams: streams, Admin: isAdmin}
}

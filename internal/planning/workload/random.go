package workload

import (
	"math"

	pb "example.com/vireo/api/vireov1"
)

// drawPurpose separates the random draws that are made for one document.
type drawPurpose uint64

const (
	drawSize drawPurpose = iota + 1
	drawType
	drawPoison
	drawRequestNoise
	drawReplicaNoise
	drawBatchNoise
	drawArrivals
	drawBurstPhase
	drawFault
	// A stage's index is added to drawItemNoise and to drawSkip.
	drawItemNoise
	drawSkip      = drawItemNoise + pb.MaxStageCount
	drawCostMode  = drawSkip + pb.MaxStageCount
	drawSplit     = drawCostMode + pb.MaxStageCount
	drawPartCount = drawSplit + 1
)

// hashDraw is a counter-based generator: any process can compute any draw.
func hashDraw(seed uint64, purpose drawPurpose, counter uint64) uint64 {
	return mixBits(mixBits(seed+uint64(purpose)*0x9e3779b97f4a7c15) ^ mixBits(counter))
}

// mixBits is the SplitMix64 finalizer.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// drawUniform returns a value in the open interval (0, 1).
func drawUniform(seed uint64, purpose drawPurpose, counter uint64) float64 {
	return (float64(hashDraw(seed, purpose, counter)>>12) + 0.5) / (1 << 52)
}

// drawNormal returns a standard normal value.
func drawNormal(seed uint64, purpose drawPurpose, counter uint64) float64 {
	return math.Sqrt2 * math.Erfinv(2*drawUniform(seed, purpose, counter)-1)
}

// computeLogNoise returns the logarithm of a log-normal factor with mean 1.
func computeLogNoise(sigma, normal float64) float64 {
	return sigma*normal - sigma*sigma/2
}
